//! What runs beside the member's command, as a container runtime would see to: hooks, health checks and test commands.

use super::{command, console, outbox, power};
use crate::{
    fs,
    prelude::*,
    process::{self, Launch, Status},
    sched::{self, NEVER, TaskKind, clock},
    vfs,
};
use linux_raw_sys::general::{O_WRONLY, SIGKILL};
use lockstep_device::{
    FromGuest, Stream,
    service::{HealthCheck, News, Overrides},
};

const TEMPLATES: &str = "/opt/antithesis/test/v1";
const TESTS_PER_MESSAGE: usize = 32;
/// How many names are looked at below the templates' own. Links may lead in circles.
const MOST_DEEPER_NAMES: usize = 1000;

type Deferred = Vec<Box<dyn FnOnce()>>;

/// Set from a boot until its volumes are mounted.
static DEFERRED: Global<RefCell<Option<Deferred>>> = Global::new(RefCell::new(None));
/// The first process of each test command that runs, by its id.
static TESTS: Global<RefCell<BTreeMap<u32, u32>>> = Global::new(RefCell::new(BTreeMap::new()));
/// Whether the command has been started in this boot.
static HAS_STARTED: Global<Cell<bool>> = Global::new(Cell::new(false));
/// Whether this boot's have been set.
static HAS_SYSCTLS: Global<Cell<bool>> = Global::new(Cell::new(false));

pub(super) fn power_on() {
    HAS_SYSCTLS.set(false);
    HAS_STARTED.set(false);
    mount_volumes();
    // What a boot writes is durable.
    once_mounted(|| _ = vfs::shared::take_unflushed());
    list_tests();
}

/// Docker keeps nothing in memory from one start of a container to the next.
pub(super) fn prepare_start() {
    if HAS_STARTED.replace(true) && power::boot().service.is_container && !is_mounting() {
        fs::empty_memory_mounts();
        mount_volumes();
    }
}

fn mount_volumes() {
    let boot = power::boot();
    let has_mounts = !boot.service.mounts.is_empty() || boot.service.read_only;
    DEFERRED.replace(has_mounts.then(Vec::new));
    let lasts = move || power::is_on() && Rc::ptr_eq(&boot, &power::boot());
    if has_mounts {
        sched::spawn(TaskKind::Service, move || match lasts().then(fs::mount_volumes).filter(|_| lasts()) {
            None => {}
            Some(Ok(())) => DEFERRED.take().into_iter().flatten().for_each(|step| step()),
            Some(Err(why)) => command::refuse(&why),
        });
    }
}

pub(super) fn is_mounting() -> bool {
    DEFERRED.borrow().is_some()
}

pub(super) fn once_mounted(step: impl FnOnce() + 'static) {
    if let Some(deferred) = &mut *DEFERRED.borrow_mut() {
        return deferred.push(Box::new(step));
    }
    step();
}

/// The first command of a boot does this while it is still root, since the settings' files go by their writer.
pub fn set_sysctls() -> core::result::Result<(), String> {
    for (name, value) in power::boot().service.sysctls.iter().filter(|_| !HAS_SYSCTLS.get()) {
        let file = vfs::find(format!("/proc/sys/{name}").as_bytes()).and_then(|found| vfs::open_path(found, O_WRONLY));
        file.and_then(|file| file.write(None, &mut Reader::kernel(value.as_bytes())))
            .map_err(|error| format!("its `sysctls` cannot set /proc/sys/{name} to {value:?}: {error:?}"))?;
    }
    HAS_SYSCTLS.set(true);
    Ok(())
}

pub fn tell(news: News) {
    outbox::send_in_flight(&FromGuest::News { at_ns: clock::now(), news });
}

/// Sees to one run of the command, which has just started.
pub(super) fn attend(run: u64) {
    let boot = power::boot();
    if !boot.service.sends_news {
        return;
    }
    let attendant = sched::spawn(TaskKind::Service, move || {
        for (command, overrides) in &boot.service.post_start {
            match run_unseen(run, command, overrides.clone(), NEVER) {
                Some(0) => {}
                failure => return failure.map(News::HookFailed).into_iter().for_each(tell),
            }
        }
        if command::is_running(run) {
            tell(News::Started { is_checked: boot.service.health_check.is_some() });
            boot.service.health_check.as_ref().and_then(|check| check_health(run, check));
        }
    });
    command::wake_at_end(attendant);
}

/// Waits until a time, or until `is_done`. It gives nothing once that run of the member's command is over.
fn wait(run: u64, until_ns: u64, is_done: impl Fn() -> bool) -> Option<()> {
    while command::is_running(run) && clock::now() < until_ns && !is_done() {
        sched::block_uninterruptibly(until_ns);
    }
    command::is_running(run).then_some(())
}

/// Gives a command's exit code, and drops its output. It is killed at the deadline.
fn run_unseen(run: u64, command: &[String], overrides: Overrides, deadline_ns: u64) -> Option<i32> {
    let (exit, task, null) =
        command::is_running(run).then(|| (Rc::new(Cell::new(None)), sched::current(), vfs::open_null()))?;
    let noted = exit.clone();
    let on_exit = Box::new(move |code| {
        noted.set(Some(code));
        task.wake();
    });
    let pid = process::launch(Launch { overrides, ..Launch::new(command.to_vec(), [null.clone(), null], on_exit) });
    wait(run, deadline_ns, || exit.get().is_some())?;
    if exit.get().is_none() {
        kill_launch(pid);
    }
    exit.get().or(Some(128 + SIGKILL as i32))
}

fn kill_launch(pid: u32) {
    let launched = process::all().into_iter().filter(|process| process.launch == pid);
    launched.for_each(|process| process::kill(&process, Status::Killed(SIGKILL)));
}

/// By Docker's rules: failures in the start period do not count, until one check has passed.
fn check_health(run: u64, check: &HealthCheck) -> Option<()> {
    let (lenient_until_ns, mut health, mut failures) = (clock::now() + check.start_period_ns, None, 0);
    loop {
        let is_starting = || health.is_none() && clock::now() < lenient_until_ns;
        wait(run, clock::now() + if is_starting() { check.start_interval_ns } else { check.interval_ns }, || false)?;
        let counts = !is_starting();
        let has_passed = run_unseen(run, &check.command, Overrides::default(), clock::now() + check.timeout_ns)? == 0;
        failures = if has_passed { 0 } else { failures + u64::from(counts) };
        if (has_passed || failures >= check.retries) && health.replace(has_passed) != Some(has_passed) {
            tell(News::Healthy(has_passed));
        }
    }
}

/// Whether a path among the templates is hidden, or a helper's.
fn is_set_aside(name: &str) -> bool {
    name.contains("/helper_") || name.split('/').any(|part| part.starts_with('.'))
}

pub(super) fn list_tests() {
    if !power::boot().service.sends_news {
        return;
    }
    once_mounted(|| {
        let find = |below: &str| vfs::find_as_kernel(format!("{TEMPLATES}/{below}").as_bytes());
        let list = |below: String| {
            let entries = find(&below).and_then(|folder| folder.inode().list()).unwrap_or_default();
            entries.into_iter().filter_map(move |entry| Some(format!("{below}{}", str::from_utf8(&entry.name).ok()?)))
        };
        let is_folder = |name: &String| find(name).is_ok_and(|found| found.inode().is_directory());
        let names = list(String::new()).flat_map(|template| list(format!("{template}/")).chain([template]));
        let (mut deeper, mut names): (Vec<_>, Vec<_>) = names.filter(|name| !is_set_aside(name)).partition(is_folder);
        // One file that lies deeper shows that there were meant to be tests.
        deeper.retain(|name| name.contains('/'));
        for _ in 0..MOST_DEEPER_NAMES {
            let Some(name) = deeper.pop().filter(|_| names.is_empty()) else { break };
            match is_folder(&name) {
                true => deeper.extend(list(format!("{name}/")).filter(|name| !is_set_aside(name))),
                false => names.push(name),
            }
        }
        names.chunks(TESTS_PER_MESSAGE).for_each(|some| tell(News::Tests(some.to_vec())));
        tell(News::Listed);
    });
}

pub(super) fn run_test(id: u32, name: String) {
    once_mounted(move || {
        console::print_line(format!("test command {name} starts").as_bytes());
        let (run, command) = (command::run(), vec![format!("{TEMPLATES}/{name}")]);
        let on_exit = Box::new(move |code| {
            let is_its_own = TESTS.borrow_mut().remove(&id).is_some()
                && command::run() == run
                && !super::shutdown::has_begun()
                && !super::signal_faults::explain(code);
            tell(News::TestEnded { id, code: is_its_own.then_some(code) });
        });
        let pid = process::launch(Launch::new(command, [Stream::Stdout, Stream::Stderr].map(console::open), on_exit));
        TESTS.borrow_mut().insert(id, pid);
    });
}

pub(super) fn kill_tests() {
    once_mounted(|| TESTS.take().into_values().for_each(kill_launch));
}
