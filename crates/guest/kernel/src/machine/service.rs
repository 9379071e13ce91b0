//! What runs beside the member's command, as a container runtime would see to: hooks, health checks and test commands.

use super::{command, console, outbox, power};
use crate::{
    file::OpenFile,
    fs,
    ns::{self, Count, Pid},
    prelude::*,
    process::{self, Launch, Process, Status},
    sched::{self, NEVER, TaskKind, clock},
    time::SECOND_NS,
    vfs,
};
use linux_raw_sys::general::{O_WRONLY, S_IFREG, SIGKILL};
use lockstep_device::{
    FromGuest, Stream,
    layout::MAX_CHUNK_BYTES,
    service::{HealthCheck, News, Overrides, TestKind},
};

const TEMPLATES: &str = "/opt/antithesis/test/v1";
const TESTS_PER_MESSAGE: usize = 32;
/// How many folders are looked at below the templates' own, the shallowest first.
const MOST_DEEPER_FOLDERS: usize = 1000;

type Deferred = Vec<Box<dyn FnOnce()>>;

struct Test {
    first_process: Pid,
    /// A signal that it does not expect has reached it, so its exit code says nothing.
    is_spoilt: bool,
}

/// Set from a boot until its volumes are mounted.
static DEFERRED: Global<RefCell<Option<Deferred>>> = Global::new(RefCell::new(None));
/// The test commands that run, by their ids.
static TESTS: Global<RefCell<BTreeMap<u32, Test>>> = Global::new(RefCell::new(BTreeMap::new()));
/// Whether the command has been started in this boot.
static HAS_STARTED: Global<Cell<bool>> = Global::new(Cell::new(false));
/// Whether some mounts wait for that.
static LACKS_MOUNTS: Global<Cell<bool>> = Global::new(Cell::new(false));
/// Whether this boot's have been set.
static HAS_SYSCTLS: Global<Cell<bool>> = Global::new(Cell::new(false));
/// How many have run to their ends. Compose runs them, so Docker knows nothing of them when it starts a container again.
static HOOKS_DONE: Global<Cell<usize>> = Global::new(Cell::new(0));

/// The next start is a new container's.
pub(super) fn wipe() {
    HOOKS_DONE.take();
}

pub(super) fn power_on() {
    HAS_SYSCTLS.set(false);
    HAS_STARTED.set(false);
    mount_volumes();
    // What a boot writes is durable.
    once_mounted(|| _ = vfs::shared::take_unflushed());
    list_tests();
}

/// The member is on, and its command has yet to be started in this boot.
pub fn is_waiting() -> bool {
    power::is_on() && power::boot().service.is_held && !HAS_STARTED.get()
}

/// Docker keeps nothing in memory from one start of a container to the next.
pub(super) fn starts_anew() -> bool {
    HAS_STARTED.get() && power::boot().service.is_container && !is_mounting()
}

pub(super) fn prepare_start() {
    let is_anew = starts_anew();
    HAS_STARTED.set(true);
    if is_anew {
        ns::renew_for_container();
        HAS_SYSCTLS.set(false);
        fs::renew_for_container();
        crate::cgroup::renew_for_container();
        mount_volumes();
    } else if LACKS_MOUNTS.get() || !is_mounting() && may_have_stale_mounts() {
        mount_volumes();
    }
}

/// A client's command may have had its working folder made while the service waited.
fn may_have_stale_mounts() -> bool {
    vfs::shared::places::exist() || power::boot().service.mounts.iter().any(fs::may_go_stale)
}

/// The start may come while it waits for a lease.
fn mount_what_is_due() -> core::result::Result<bool, String> {
    match fs::mount_volumes(HAS_STARTED.get()) {
        Ok(true) if HAS_STARTED.get() => fs::mount_volumes(true),
        lacks_mounts => lacks_mounts,
    }
}

fn mount_volumes() {
    LACKS_MOUNTS.set(false);
    let boot = power::boot();
    let has_mounts = !boot.service.mounts.is_empty() || boot.service.read_only;
    DEFERRED.replace(has_mounts.then(Vec::new));
    let lasts = move || power::is_on() && Rc::ptr_eq(&boot, &power::boot());
    if has_mounts {
        sched::spawn(TaskKind::Service, move || match lasts().then(mount_what_is_due).filter(|_| lasts()) {
            None => {}
            Some(Ok(lacks_mounts)) => {
                LACKS_MOUNTS.set(lacks_mounts);
                DEFERRED.take().into_iter().flatten().for_each(|step| step());
            }
            Some(Err(why)) => command::refuse(&why),
        });
    }
}

pub(super) fn is_mounting() -> bool {
    DEFERRED.borrow().is_some()
}

pub(super) fn lacks_mounts() -> bool {
    power::is_on() && (is_mounting() || LACKS_MOUNTS.get())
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
        while let Some((command, overrides)) = boot.service.post_start.get(HOOKS_DONE.get()) {
            let output = console::Tail::of(4 << 10);
            match run_beside(run, command, overrides.clone(), output.open(), Count::Aside, NEVER) {
                Some(0) => HOOKS_DONE.update(|count| count + 1),
                Some(code) if super::signal_faults::explain(code) => _ = wait(run, clock::now() + SECOND_NS, || false),
                Some(code) => {
                    output.print();
                    return tell(News::HookFailed(code));
                }
                None => return,
            }
        }
        if command::is_running(run) {
            tell(News::Started { is_checked: boot.service.health_check.is_some() });
            boot.service.health_check.as_ref().and_then(|check| check_health(run, check));
        }
    });
    command::wake_at_end(attendant);
}

/// A shutdown signals hooks and checks too, so from then on their ends say nothing.
fn is_attended(run: u64) -> bool {
    command::is_running(run) && !super::shutdown::has_begun()
}

/// Waits until a time, or until `is_done`. It gives nothing once that run of the member's command is over, or is shut down.
fn wait(run: u64, until_ns: u64, is_done: impl Fn() -> bool) -> Option<()> {
    while is_attended(run) && clock::now() < until_ns && !is_done() {
        sched::block_uninterruptibly(until_ns);
    }
    is_attended(run).then_some(())
}

/// Gives a command's exit code. It is killed at the deadline.
fn run_beside(
    run: u64,
    command: &[String],
    overrides: Overrides,
    output: Rc<OpenFile>,
    count: Count,
    deadline_ns: u64,
) -> Option<i32> {
    let (exit, task) = is_attended(run).then(|| (Rc::new(Cell::new(None)), sched::current()))?;
    let noted = exit.clone();
    let on_exit = Box::new(move |code| {
        noted.set(Some(code));
        task.wake();
    });
    let pid = process::launch(Launch {
        overrides,
        count,
        ..Launch::new(command.to_vec(), [output.clone(), output], on_exit)
    });
    wait(run, deadline_ns, || exit.get().is_some())?;
    if exit.get().is_none() {
        kill_launch(pid);
    }
    exit.get().or(Some(128 + SIGKILL as i32))
}

fn kill_launch(pid: Pid) {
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
        let (null, deadline_ns) = (vfs::open_null(), clock::now() + check.timeout_ns);
        let has_passed = run_beside(run, &check.command, Overrides::default(), null, Count::Usual, deadline_ns)? == 0;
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

/// The files of the templates, and programs elsewhere that are named as test commands. With none of those, any one other file
/// shows that there were meant to be tests.
fn find_tests() -> Vec<String> {
    let find = |below: &str| vfs::find_as_kernel(format!("{TEMPLATES}/{below}").as_bytes());
    let (mut folders, mut seen) = (VecDeque::from([(String::new(), 0)]), Vec::new());
    let (mut names, mut misplaced, mut deeper_file, mut deeper_folders) = (Vec::new(), Vec::new(), None, 0);
    while let Some((below, depth)) = folders.pop_front().filter(|_| deeper_folders < MOST_DEEPER_FOLDERS) {
        let is_deeper = depth > 1;
        // Links may lead in circles.
        let is_new = |folder: &vfs::Path| !seen.iter().any(|other: &vfs::Path| other.is(folder));
        let Some(folder) = find(&below).ok().filter(|folder| !is_deeper || is_new(folder)) else { continue };
        for entry in folder.inode().list().unwrap_or_default() {
            let Ok(file) = str::from_utf8(&entry.name) else { continue };
            let name = format!("{below}{file}");
            let is_program = || find(&name).is_ok_and(|found| found.inode().attributes().mode & 0o111 != 0);
            if is_set_aside(&name) || name.len() >= MAX_CHUNK_BYTES / TESTS_PER_MESSAGE {
                continue;
            } else if entry.kind != S_IFREG && find(&name).is_ok_and(|found| found.inode().is_directory()) {
                folders.push_back((name + "/", depth + 1));
            } else if depth == 1 {
                names.push(name);
            } else if TestKind::of(file).is_some() && !name.starts_with("helper_") && is_program() {
                misplaced.push(name);
            } else {
                deeper_file = Some(name);
            }
        }
        deeper_folders += usize::from(is_deeper);
        seen.push(folder);
    }
    // One that a template links to does run.
    let used = Vec::from_iter(names.iter().filter(|_| !misplaced.is_empty()).flat_map(|name| find(name)));
    misplaced.retain(|name| find(name).is_ok_and(|found| !used.iter().any(|it| it.inode().is(found.inode()))));
    names.extend(misplaced);
    if names.is_empty() { Vec::from_iter(deeper_file) } else { names }
}

pub(super) fn list_tests() {
    if !power::boot().service.sends_news {
        return;
    }
    once_mounted(|| {
        let names = find_tests();
        names.chunks(TESTS_PER_MESSAGE).for_each(|some| tell(News::Tests(some.to_vec())));
        tell(News::Listed);
    });
}

pub(super) fn run_test(id: u32, name: String) {
    once_mounted(move || {
        console::print_line(format!("test command {name} starts").as_bytes());
        let (run, command) = (command::run(), vec![format!("{TEMPLATES}/{name}")]);
        let on_exit = Box::new(move |code| {
            let is_its_own = TESTS.borrow_mut().remove(&id).is_some_and(|test| !test.is_spoilt)
                && command::run() == run
                && !super::shutdown::has_begun()
                && !super::signal_faults::explain(code);
            tell(News::TestEnded { id, code: is_its_own.then_some(code) });
        });
        let pid = process::launch(Launch::new(command, [Stream::Stdout, Stream::Stderr].map(console::open), on_exit));
        TESTS.borrow_mut().insert(id, Test { first_process: pid, is_spoilt: false });
    });
}

/// A fault's signal that is not expected is about to reach these.
pub(super) fn spoil_tests_of(targets: &[Rc<Process>]) {
    for (id, test) in TESTS.borrow_mut().iter_mut() {
        if targets.iter().any(|process| process.launch == test.first_process) {
            test.is_spoilt = true;
            outbox::send(&FromGuest::ReachedTest { id: *id });
        }
    }
}

pub(super) fn kill_tests() {
    once_mounted(|| TESTS.take().into_values().for_each(|test| kill_launch(test.first_process)));
}
