//! The tree that a member boots into: its disk, the usual mounts, and the member's `files`.

use super::{cgroup, dev, devpts, disk, lockstep, proc, run, sys, tmp::TMPFS};
use crate::{
    entropy, machine,
    prelude::*,
    vfs::{
        Credentials, Dentry, FileSystem, Mount, MountNamespace, Path, Propagation, Walk,
        tree::{Attributes, Body, Directory, Inode, Lower, Name, Quota, Regular, durability, now_ns},
    },
};
use linux_raw_sys::general::{MS_NOATIME, MS_RDONLY, S_IFDIR, S_IFMT};
use lockstep_platform::base::Layer;

/// A mount's source, path, type and options.
type Usual = (&'static str, &'static str, &'static FileSystem, &'static str);

static MOUNTS: &[Usual] = &[
    ("proc", "/proc", &proc::PROC, ""),
    ("sysfs", "/sys", &sys::SYSFS, ""),
    ("cgroup2", "/sys/fs/cgroup", &cgroup::CGROUP2, ""),
];
static DEVICE_MOUNTS: &[Usual] = &[
    ("tmpfs", "/dev", &TMPFS, "mode=755"),
    ("devpts", "/dev/pts", &devpts::DEVPTS, "gid=5,mode=620"),
    ("shm", "/dev/shm", &TMPFS, ""),
];
/// How many links that lead to nothing yet may lead to one another.
pub(super) const DANGLING_LINKS: u32 = 8;

/// That of the commands that the machine starts. While the member is off, it holds only the disk.
static NAMESPACE: Global<RefCell<Option<Rc<MountNamespace>>>> = Global::new(RefCell::new(None));
/// The member's `files` that lie in volumes that a power-off empties.
static VOLATILE_FILES: Global<RefCell<Vec<Graft>>> = Global::new(RefCell::new(Vec::new()));

static IS_FORMATTED: Global<Cell<bool>> = Global::new(Cell::new(false));

/// A folder's path, a name in it, and where its contents come from.
type Graft = (Vec<u8>, Name, Lower);

pub fn initial_namespace() -> Rc<MountNamespace> {
    NAMESPACE.borrow().clone().expect("the member has booted")
}

pub(super) fn root() -> Path {
    initial_namespace().root()
}

/// The folder that commands start in, as their own thread finds it. It is made if need be, as container runtimes do.
pub fn working_folder() -> Result<Path> {
    try_make_folders(machine::boot().working_dir.as_bytes(), 0o755)
}

/// Prepares for a boot. The first one finds an empty disk.
pub fn power_on() {
    let boot = machine::boot();
    Quota::disk().cap_bytes.set(boot.disk_bytes);
    Quota::memory().cap_bytes.set(boot.memory_bytes);
    proc::BOOT_ID.set(entropy::random());
    let is_first = !IS_FORMATTED.replace(true);
    mount_disk_alone();
    MOUNTS.iter().for_each(mount_usual);
    dev::clear_log();
    mount_devices();
    run::power_on(is_first);
    if is_first {
        disk::format(&boot);
        graft(&root(), &Lower::root(Layer::Files));
        lockstep::install_voidstar(&boot);
        super::volumes::format(&boot.service.mounts);
    } else {
        disk::restore_names(&boot);
        for (path, name, source) in VOLATILE_FILES.take() {
            graft_entry(&make_folders(&path, 0o755), name, source);
        }
    }
    durability::power_on();
    super::followed_links::power_on();
    super::volumes::offer_shared(&boot.service.mounts);
}

/// Takes away what a container does not keep from one start to the next. Its volumes must then be mounted.
pub fn renew_for_container() {
    initial_namespace().revert();
    MOUNTS.iter().filter(|(_, path, ..)| !is_mounted(path)).for_each(mount_usual);
    super::volumes::empty_memory_mounts();
    run::show_own_folders();
    disk::restore_names(&machine::boot());
    crate::net::update_hosts();
}

fn is_mounted(path: &str) -> bool {
    crate::vfs::find_as_kernel(path.as_bytes()).is_ok_and(|found| found.is_mount_root())
}

pub(super) fn mount_devices() {
    DEVICE_MOUNTS.iter().for_each(mount_usual);
    let devices = make_folders(b"dev", 0o755);
    for (name, (mode, body)) in dev::nodes() {
        place(&devices, name.as_bytes(), mode, body);
    }
}

pub(super) fn mount_usual((source, path, kind, options): &Usual) {
    let mount = Mount::of(kind, source.as_bytes(), MS_NOATIME, options).expect("the boot's options are valid");
    if try_make_folders(path.as_bytes(), 0o755).and_then(|at| initial_namespace().add(&mount, at)).is_err() {
        machine::notice(&format!("{path} was not mounted, since a link leads its path astray"));
    }
}

/// Called once every process has gone. It may be called again while the member is off.
pub fn power_off(lose_unsynced: Option<bool>) {
    mount_disk_alone();
    Dentry::forget_recent();
    durability::power_off(lose_unsynced);
}

/// Replaces the disk of a member that is off, so that its next boot is like its first.
pub fn wipe() {
    IS_FORMATTED.set(false);
    VOLATILE_FILES.take();
    disk::discard();
    super::volumes::forget();
    mount_disk_alone();
    Dentry::forget_recent();
}

fn mount_disk_alone() {
    crate::vfs::shared::places::take();
    let disk = Mount::of(&disk::DISK, b"/dev/root", MS_NOATIME, "").expect("there is no option to refuse");
    disk.volume().is_read_only.set(false);
    // As systemd leaves it, and with it all that is mounted inside.
    disk.set_propagation(Propagation::Shared);
    NAMESPACE.replace(Some(MountNamespace::new(&disk)));
}

/// Gives a name to a new inode that root owns, in place of whatever had it.
pub(super) fn place(folder: &Path, name: &[u8], mode: u32, body: Body) -> Rc<Inode> {
    let inode = Inode::new(&folder.inode().volume, Attributes::new(mode, now_ns()), body);
    match folder.inode().volume.is_shared() {
        true => drop(crate::vfs::shared::add(&folder.dentry, name, &inode)),
        false => drop(folder.inode().set_entry(&name.into(), Some(&inode))),
    }
    inode
}

/// The folder that a name leads to, if it leads to one.
fn existing_folder(parent: &Path, name: &[u8]) -> Option<Path> {
    let found = Walk::new(root(), Credentials::KERNEL).resolve(parent, name, true).ok()?;
    found.inode().is_directory().then_some(found)
}

/// Finds what is at a path, or makes an empty folder or file of this mode there, and the folders above it.
/// It replaces nothing. Where up to so many `links` lead to nothing, it makes what they name, as container runtimes do.
pub(super) fn make(start: &Path, path: &[u8], mode: u32, links: u32) -> Result<Path> {
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).peekable();
    let mut here = if path.starts_with(b"/") { root() } else { start.clone() };
    while let Some(name) = names.next() {
        let mode = if names.peek().is_some() { S_IFDIR | 0o755 } else { mode };
        let find = |follow| Walk::new(root(), Credentials::KERNEL).resolve(&here, name, follow);
        here = find(true).or_else(|error| match find(false).as_ref().map(|entry| &entry.inode().body) {
            _ if error != Errno::ENOENT || is_generated(&here) => Err(error),
            Ok(Body::Symlink(target)) => make(&here, target, mode, links.checked_sub(1).ok_or(error)?),
            _ if here.inode().volume.is_shared() && machine::is_waiting() => make_private(&here, name, mode),
            _ => {
                let body = match mode & S_IFMT {
                    S_IFDIR => Body::Directory(Directory::empty()),
                    _ => Body::Regular(Regular::empty(&here.inode().volume)),
                };
                place(&here, name, mode, body);
                find(true)
            }
        })?;
    }
    if here.inode().is_directory() == (mode & S_IFMT == S_IFDIR) { Ok(here) } else { Err(Errno::ENOTDIR) }
}

/// Makes what only this member sees in a shared folder, until its service starts. No program can keep anything in it.
fn make_private(folder: &Path, name: &[u8], mode: u32) -> Result<Path> {
    let memory = Mount::of(&TMPFS, b"tmpfs", MS_NOATIME, "mode=755")?;
    let inode = make(&memory.root(), name, mode, 0)?.dentry;
    let place = crate::vfs::shared::places::add(folder, name, inode.inode().clone());
    let cover = Mount::part(inode, MS_NOATIME | MS_RDONLY);
    initial_namespace().stack(&cover, place).map(|()| cover.root())
}

/// Like `mkdir -p`, with `permissions` for the last folder.
pub(super) fn try_make_folders(path: &[u8], permissions: u32) -> Result<Path> {
    make(&root(), path, S_IFDIR | permissions, DANGLING_LINKS)
}

/// The same for a folder that a boot needs. If a file is in the way, or links lead its path astray, it gives one that is in no tree.
pub(super) fn make_folders(path: &[u8], permissions: u32) -> Path {
    try_make_folders(path, permissions).unwrap_or_else(|_| {
        let root = root();
        root.with(root.dentry.volume().root(permissions, Directory::empty()))
    })
}

fn is_generated(folder: &Path) -> bool {
    folder.inode().directory().is_ok_and(|folder| folder.generator().is_some())
}

/// Lays a folder of the member's `files` over a folder of the tree. Only where both have a folder
/// does it go deeper. It follows the tree's links, so that a file for `/bin` joins `/usr/bin`.
fn graft(folder: &Path, source: &Lower) {
    for (name, _) in source.list() {
        let source = source.join(&name);
        graft_entry(folder, name, source);
    }
}

fn graft_entry(folder: &Path, name: Name, source: Lower) {
    let volume = &folder.inode().volume;
    let Some(inode) = source.clone().load(volume) else { return };
    match existing_folder(folder, &name) {
        _ if is_generated(folder) => {
            let (above, name) = (folder.spell(&root()), name.escape_ascii());
            machine::notice(&format!(
                "its `files` cannot have {}/{name}, since the kernel makes up that folder",
                above.escape_ascii()
            ));
        }
        Some(existing) if inode.is_directory() => graft(&existing, &source),
        _ => {
            folder.inode().set_entry(&name, Some(&inode));
            if !volume.is_disk() {
                VOLATILE_FILES.borrow_mut().push((folder.spell(&root()), name, source));
            }
        }
    }
}
