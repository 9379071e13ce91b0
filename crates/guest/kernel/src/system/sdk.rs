//! How a program comes by `libvoidstar.so` or its file of assertions, and the call through which the library reaches the kernel.

use crate::{
    file::OpenFile,
    fs::lockstep::{SdkPath, VOIDSTAR, can_load_libraries, wants_voidstar},
    machine::{self, coverage},
    mm::AddressSpace,
    prelude::*,
    sched,
    syscall::Arguments,
    vfs::{self, Flags},
};
use linux_raw_sys::{
    auxvec::AT_BASE,
    general::{__NR_tuxcall, O_CLOEXEC, O_LARGEFILE, O_RDONLY},
};
use lockstep_device::sdk::{ASSERTIONS_FILE, OUTPUT_VARIABLE};
use lockstep_voidstar::{MAP_KEY, MODULE_KEY, QUIET_KEY, RANDOM_KEY, REPORT_KEY};

pub const CALLS: &[Call] = calls![__NR_tuxcall => serve];

static HAS_STOOD_IN: Global<Cell<bool>> = Global::new(Cell::new(false));

/// What a thread gets for a file that it has tried to open. A placeholder of the library would swallow assertions, as would
/// one that it may not read or run. So whoever loads one gets the real one, in any root and wherever it came from. Those who
/// only read the file see it as it is.
pub fn unless_placeholder(
    thread: &Thread,
    path: &[u8],
    flags: u32,
    open: Result<Rc<OpenFile>>,
) -> Result<Rc<OpenFile>> {
    let is_library = flags & !O_LARGEFILE == O_RDONLY | O_CLOEXEC
        && path.rsplit(|byte| *byte == b'/').next() == Some(b"libvoidstar.so");
    if !is_library || !is_loading(thread) || !wants_voidstar(&machine::boot()) {
        return open;
    }
    let mut start = vec![0; VOIDSTAR.len()];
    match open.and_then(|open| open.read(Some(0), &mut Writer::kernel(&mut start)).map(|_| open)) {
        Ok(open) if start == VOIDSTAR && !vfs::is_mounted_with(&open, Flags::NO_EXEC) => return Ok(open),
        Err(error) if SdkPath::of(path).is_none() => return Err(error),
        _ => {}
    }
    if start != VOIDSTAR && !HAS_STOOD_IN.replace(true) {
        let path = path.escape_ascii();
        machine::notice(&format!("Lockstep's library was loaded in place of {path}, so that its assertions count"));
    }
    vfs::open_path(SdkPath::Library.stand_in()?, O_RDONLY | O_LARGEFILE)
}

/// Whether the call comes from a dynamic linker. A program that has none may be one, or hold one.
fn is_loading(thread: &Thread) -> bool {
    let Some(program) = thread.process.program() else { return false };
    let file_at = |address: u64| AddressSpace::current().region_at(address as usize)?.file;
    let Some(caller) = file_at(thread.context.borrow_mut().registers().rip) else { return false };
    match program.auxv.iter().find(|&&[key, base]| key == AT_BASE.into() && base != 0) {
        Some(&[_, base]) => file_at(base).is_some_and(|linker| Rc::ptr_eq(&linker, &caller)),
        None => can_load_libraries(),
    }
}

/// No filter was written with this call in mind, and a container's would refuse it.
pub(super) fn is_report(number: u32, arguments: &Arguments) -> bool {
    number == __NR_tuxcall && [REPORT_KEY, QUIET_KEY, RANDOM_KEY, MAP_KEY, MODULE_KEY].contains(&arguments[0])
}

fn serve(thread: &Thread, key: u64, first: usize, second: usize, third: usize) -> Result {
    match key {
        REPORT_KEY => {
            machine::report_assertions(&mut Reader::user(Addr::new(first), second))?;
            machine::report_assertions(&mut Reader::kernel(b"\n")).and(Ok(0))
        }
        QUIET_KEY if machine::boot().service.sends_news => ask_for_quiet(Addr::new(first)).and(Ok(0)),
        RANDOM_KEY => Writer::user(Addr::new(first), size_of::<u64>()).write(machine::draw().as_bytes()),
        MAP_KEY => coverage::open_map(thread),
        MODULE_KEY => coverage::add_module(first as u64, Addr::new(second), third),
        _ => Err(Errno::ENOSYS),
    }
}

/// Returns once the faults have been undone.
fn ask_for_quiet(seconds: Addr) -> Result<()> {
    /// What a guest asks for takes effect within this time.
    const REACH_NS: u64 = 11_000_000;
    let seconds = String::from_utf8_lossy(&seconds.read_string(32)?).into_owned();
    let (whole, fraction) = seconds.split_once('.').unwrap_or((&seconds, ""));
    let lasting_ns = format!("{whole}{fraction:0<9.9}").parse().map_err(|_| Errno::EINVAL)?;
    machine::tell(lockstep_device::service::News::Quiet(lasting_ns));
    let until_ns = sched::clock::now() + REACH_NS;
    while sched::block(until_ns) == sched::Woken::Notified {}
    Ok(())
}

/// What tells one state of a file from another: its device, its inode, its size and the time of its last change.
type Version = (u64, u64, u64, i128);

static READS_VARIABLE: Global<RefCell<BTreeMap<Version, bool>>> = Global::new(RefCell::new(BTreeMap::new()));
const MAX_PROGRAMS_KNOWN: usize = 256;
const SEARCH_BYTES: usize = 64 << 10;

/// An SDK in a program that cannot load libraries asserts nothing without its variable, and says nothing of that. So such
/// a program gets it back, if a container's runtime or `su -` has dropped it.
pub fn restore_sdk_variable(program: &OpenFile, env: &mut Vec<Vec<u8>>) -> Result<()> {
    let start = format!("{OUTPUT_VARIABLE}=");
    if env.iter().any(|variable| variable.starts_with(start.as_bytes())) || !wants_voidstar(&machine::boot()) {
        return Ok(());
    }
    let stat = program.file.stat()?;
    let version = (stat.device, stat.inode, stat.size, stat.changed_ns);
    let known = READS_VARIABLE.borrow().get(&version).copied();
    let reads_it = known.map_or_else(|| names_variable(program, stat.size), Ok)?;
    let mut all = READS_VARIABLE.borrow_mut();
    if all.insert(version, reads_it).is_none() && all.len() > MAX_PROGRAMS_KNOWN {
        all.clear();
    }
    env.extend(reads_it.then(|| (start + ASSERTIONS_FILE).into_bytes()));
    Ok(())
}

fn names_variable(program: &OpenFile, size: u64) -> Result<bool> {
    let (finder, mut buffer) = (memchr::memmem::Finder::new(OUTPUT_VARIABLE), vec![0; SEARCH_BYTES]);
    for offset in (0..size).step_by(SEARCH_BYTES - OUTPUT_VARIABLE.len()) {
        let read = program.read(Some(offset), &mut Writer::kernel(&mut buffer))?;
        if finder.find(&buffer[..read]).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
