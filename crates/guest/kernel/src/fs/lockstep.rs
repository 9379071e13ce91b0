//! `/run/lockstep`, where a guest meets its episode.

use super::{
    boot::{make, make_folders, place},
    disk,
    proc::memory_of,
    tmp::make_memory_file,
};
use crate::{
    file::new_inode_number,
    machine,
    prelude::*,
    process::{self, Process},
    vfs::{
        Credentials, Last, Path, Volume, Walk,
        generated::{Generator, Text, link, text},
        tree::{Attributes, Body, Inode, Name, Regular},
    },
};
use core::cell::LazyCell;
use linux_raw_sys::{
    auxvec::AT_BASE,
    general::{S_IFDIR, S_IFREG},
};
use lockstep_device::{
    Boot, SDK_FOLDER,
    sdk::{self, FALLBACK_FILES},
};

const DRIVER_LIBRARY: &str = include_str!("../../../../../python/src/lockstep_guest.py");

pub const ASSERTIONS_PATH: &[u8] = sdk::ASSERTIONS_FILE.as_bytes();

pub const VOIDSTAR: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libvoidstar.so"));

const EXEC: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/exec"));
const STOP_FAULTS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/stop_faults"));

/// Whether the member sends the SDKs' lines to Lockstep.
pub fn wants_voidstar(boot: &Boot) -> bool {
    boot.env
        .iter()
        .filter_map(|variable| variable.strip_prefix(sdk::OUTPUT_VARIABLE)?.strip_prefix('='))
        .any(sdk::is_heard)
}

/// Puts the SDKs' library on a new disk, unless the member sends their lines elsewhere. It takes the place of the
/// member's own, which would keep them from the agent.
///
/// They find it through a link that only a program that can load libraries can follow, since one that sees the library and
/// cannot load it gives up.
pub fn install_voidstar(boot: &Boot) {
    if wants_voidstar(boot) {
        let libraries = make_folders(b"usr/lib", 0o755);
        if !disk::lacks(&libraries, "libvoidstar.so") {
            machine::notice(
                "Lockstep's /usr/lib/libvoidstar.so took the place of its own, so that its assertions count",
            );
        }
        disk::write_file(&make_folders(b"usr/lib/lockstep", 0o755), "libvoidstar.so", VOIDSTAR);
        let (mode, body) = link("/run/lockstep/.voidstar");
        place(&libraries, b"libvoidstar.so", mode, body);
    }
}

pub(super) fn output_folder_name() -> &'static str {
    SDK_FOLDER.strip_prefix("/run/").expect("it is there")
}

/// Makes the folder that `ANTITHESIS_OUTPUT_DIR` names by default. Anyone may keep other files there too.
pub fn make_output_folder(boot: &Boot, run: &Path) {
    if !boot.service.sends_news && !wants_voidstar(boot) {
        return;
    }
    let Ok(folder) = make(run, output_folder_name().as_bytes(), S_IFDIR | 0o1777, 0) else { return };
    if boot.service.sends_news {
        disk::write_file(&folder, "stop_faults", STOP_FAULTS).edit(|file| file.mode |= 0o111);
    }
    if wants_voidstar(boot) {
        for name in FALLBACK_FILES {
            let (mode, body) = link("../lockstep/assertions");
            place(&folder, name, mode, body);
        }
    }
}

/// Whether it is one of the [`FALLBACK_FILES`], in the default folder, the member's own or the calling program's.
fn is_fallback_file(path: &[u8]) -> bool {
    let Some(folder) = FALLBACK_FILES.iter().find_map(|name| path.strip_suffix(*name)?.strip_suffix(b"/")) else {
        return false;
    };
    fn names(path: &[u8]) -> impl Iterator<Item = &[u8]> {
        path.split(|byte| *byte == b'/').filter(|name| !name.is_empty())
    }
    let boot = machine::boot();
    let callers = process::try_current().map(|thread| memory_of(&thread, |program| &program.env)).unwrap_or_default();
    let variables = boot.env.iter().map(|variable| variable.as_bytes()).chain(callers.split(|byte| *byte == 0));
    let own = variables.filter_map(|variable| variable.strip_prefix(b"ANTITHESIS_OUTPUT_DIR="));
    own.chain([SDK_FOLDER.as_bytes()]).any(|known| known.first() == path.first() && names(known).eq(names(folder)))
}

/// The same, by whatever way its folder was reached.
pub fn is_fallback_name(walk: &Walk, Last { folder, name, .. }: &Last) -> bool {
    let path = || [&folder.spell(walk.root()), &b"/"[..], name].concat();
    FALLBACK_FILES.contains(&&**name) && walk.sdk_path(&path()).is_some()
}

/// A dynamic linker that is run by itself can too.
pub fn can_load_libraries() -> bool {
    let program = process::try_current().and_then(|thread| thread.process.program());
    program.is_some_and(|program| {
        program.can_load_libraries || program.name.starts_with(b"ld-") || program.name == b"ld.so"
    })
}

/// A copy of the library that is in no folder, whatever the caller's limit on files' sizes. All copies pass for one file.
fn copy_voidstar() -> Result<Path> {
    static NUMBER: Global<LazyCell<u64>> = Global::new(LazyCell::new(new_inode_number));
    let library = make_memory_file(**NUMBER, b"libvoidstar.so", 0o755, 0);
    let file = library.inode().regular().expect("it was made so");
    file.write(library.inode(), 0, VOIDSTAR.len(), &mut Reader::kernel(VOIDSTAR))?;
    Ok(library)
}

/// A path at which the SDKs look. One that finds nothing there asserts nothing, and says nothing of that. So these lead
/// somewhere in any root, whatever its folders, mounts and permissions say.
#[derive(Clone, Copy, PartialEq)]
pub enum SdkPath {
    Library,
    Assertions,
}

impl SdkPath {
    pub fn of(path: &[u8]) -> Option<Self> {
        let found = match path {
            b"/usr/lib/libvoidstar.so" if can_load_libraries() => Self::Library,
            _ if (path == ASSERTIONS_PATH || is_fallback_file(path)) && process::try_current().is_some() => {
                Self::Assertions
            }
            _ => return None,
        };
        wants_voidstar(&machine::boot()).then_some(found)
    }

    /// Where it leads, given what the caller's tree has. Another library is left for those who only read or replace it.
    pub fn settle(self, found: Result<Path>) -> Result<Path> {
        found.ok().filter(|found| self == Self::Library || takes_assertions(found)).map_or_else(|| self.stand_in(), Ok)
    }

    /// One that is on none of the caller's mounts.
    pub fn stand_in(self) -> Result<Path> {
        if self == Self::Library {
            return copy_voidstar();
        }
        let ((mode, body), (uid, gid)) = (assertions(), Files.owner(b""));
        let attributes = Attributes { uid, gid, links: 1, ..Attributes::new(mode, 0) };
        Ok(Path::outside(Inode::new(Volume::anonymous(), attributes, body)))
    }
}

/// By whatever name it was found.
pub fn takes_assertions(path: &Path) -> bool {
    matches!(&path.inode().body, Body::Text(text) if text.is_terminal)
}

fn assertions() -> (u32, Body) {
    Text::new(|| Ok(Vec::new())).streamed_to(take_assertions).like_a_terminal().entry()
}

fn has_dynamic_linker() -> bool {
    let program = process::try_current().and_then(|thread| thread.process.program());
    program.is_some_and(|program| program.auxv.iter().any(|&[key, value]| key == AT_BASE.into() && value != 0))
}

/// The processes that have used an SDK without that library, and so have a generator of their own.
static STATIC_USERS: Global<RefCell<BTreeMap<u32, Weak<Process>>>> = Global::new(RefCell::new(BTreeMap::new()));

fn take_assertions(from: &mut Reader) -> Result {
    // Every SDK begins by giving its version. A script that writes its own lines does not, and has no generator.
    const GREETING: &[u8] = br#"{"antithesis_sdk""#;
    if !has_dynamic_linker() && from.clone().read_vec(GREETING.len()).is_ok_and(|start| start == GREETING) {
        let (mut users, process) = (STATIC_USERS.borrow_mut(), &process::current().process);
        users.retain(|_, user| user.strong_count() > 0);
        users.insert(process.pid, Rc::downgrade(process));
    }
    machine::report_assertions(from)
}

/// Says, as a branch begins, if such a process has been copied into it.
pub fn note_copied_generators() {
    if STATIC_USERS.take().values().filter_map(Weak::upgrade).any(|user| user.is_alive()) {
        machine::notice(
            "a static program's `get_random()` gives the same numbers in each branch; link it dynamically to vary them",
        );
    }
}

pub struct Files;

impl Generator for Files {
    fn names(&self) -> Vec<Name> {
        ["assertions", "branch", "exec", "fault", "lockstep_guest.py", "shutdown-first"]
            .map(|name| name.as_bytes().into())
            .into()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let empty = Text::new(|| Ok(Vec::new()));
        match name {
            b"assertions" => Some(assertions()),
            b".voidstar" => can_load_libraries().then(|| link("/usr/lib/lockstep/libvoidstar.so")),
            b"branch" => Some(text(|| Ok(branch().into()))),
            b"exec" => Some((S_IFREG | 0o555, Body::Regular(Regular::holding(EXEC, Volume::anonymous()).ok()?))),
            b".exec" => {
                let arguments = || memory_of(&process::current(), |program| &program.args);
                Some(Text::opened_by(move || Ok(machine::run_remotely(&arguments()))).entry())
            }
            b"fault" => {
                let lines = Rc::new(machine::FaultLines::default());
                let closing = lines.clone();
                let file = empty.streamed_to(move |from| may_ask_for_faults().and_then(|()| lines.write(from)));
                Some(file.closed_by(move |is_told| closing.close(is_told)).entry())
            }
            b"lockstep_guest.py" => Some(text(|| Ok(DRIVER_LIBRARY.into()))),
            b".delay" => Some(Text::new(crate::net::has_delayed).writable(crate::net::add_delay).entry()),
            b"shutdown-first" => Some(empty.writable(|_| machine::let_caller_shut_down_first()).entry()),
            _ => None,
        }
    }

    /// Whoever runs a program may use them, and some of Antithesis's SDKs set the mode of their file.
    fn owner(&self, _name: &[u8]) -> (u32, u32) {
        let who = Credentials::effective();
        (who.uid, who.gid)
    }
}

/// Empty until the cluster has been forked into a branch.
fn branch() -> String {
    let name = machine::branch();
    if name.is_empty() { name } else { name + "\n" }
}

fn may_ask_for_faults() -> Result<()> {
    if !machine::boot().guest_faults {
        machine::notice("a write to /run/lockstep/fault was refused; set `guest_faults = true` to allow it");
        return Err(Errno::EPERM);
    }
    Ok(())
}
