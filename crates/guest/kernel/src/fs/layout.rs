//! Sets up the tree that a member boots into: the base, what Debian's programs expect beside it, and its `files`.

use super::{
    access::Credentials,
    generated::{devices, lockstep, machine_files, processes},
    tree::{Attributes, Body, Directory, Inode, Lower, Name, Quota, Regular, Volume, durability, now_ns},
    walk::{Walk, path_from},
};
use crate::{entropy, machine, prelude::*};
use core::cell::OnceCell;
use linux_raw_sys::general::{S_IFDIR, S_IFLNK, S_IFREG};
use lockstep_device::Boot;
use lockstep_netstack::address::{NAME_SERVER, member_v4};
use lockstep_platform::base::Layer;

/// Made if the base lacks them.
const FOLDERS: &[(&str, u32)] = &[
    ("tmp", 0o1777),
    ("root", 0o700),
    ("home", 0o755),
    ("mnt", 0o755),
    ("opt", 0o755),
    ("srv", 0o755),
    ("var/cache", 0o755),
    ("var/lib", 0o755),
    ("var/log", 0o755),
    ("var/spool", 0o755),
    ("var/tmp", 0o1777),
];
const LINKS: &[(&str, &str, &str)] =
    &[("var", "run", "/run"), ("var", "lock", "/run/lock"), ("etc", "mtab", "/proc/mounts")];
const ETC_DEFAULTS: &[(&str, &str)] = &[
    ("passwd", "root:x:0:0:root:/root:/bin/sh\nnobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n"),
    ("group", "root:x:0:\nnogroup:x:65534:\n"),
];
/// For a base without PAM's settings, so that root can use `su` and `runuser`.
const PAM_RULES: &str = "auth required pam_rootok.so\naccount required pam_permit.so\nsession required pam_permit.so\n";
const NAME_SERVICES: &str =
    "passwd: files\ngroup: files\nshadow: files\nhosts: files dns\nservices: files\nprotocols: files\n";

struct Tree {
    root: Rc<Inode>,
    dev: Rc<Inode>,
    /// The member's `files` that lie in volumes that a power-off empties: a folder's path, a name and its source.
    volatile_files: RefCell<Vec<(Vec<u8>, Name, Lower)>>,
}

static TREE: Global<OnceCell<Tree>> = Global::new(OnceCell::new());

fn tree() -> &'static Tree {
    TREE.get().expect("the member has booted")
}

pub fn root() -> Rc<Inode> {
    tree().root.clone()
}

/// A walk from the true root, with no permission checks.
pub fn walk() -> Walk {
    Walk::new(root(), Credentials::KERNEL)
}

/// The folder that commands start in. It is made if need be, as container runtimes do.
pub fn working_folder() -> Rc<Inode> {
    make_folders(machine::boot().working_dir.as_bytes(), 0o755)
}

/// Prepares for a boot. The first one finds an empty disk.
pub fn power_on() {
    let boot = machine::boot();
    Quota::of(Volume::Disk).cap_bytes.set(boot.disk_bytes);
    Quota::of(Volume::Shm).cap_bytes.set(boot.memory_bytes);
    machine_files::BOOT_ID.set(entropy::random());
    durability::set_tracked(false);
    if TREE.get().is_none() {
        format_disk(&boot);
        mount_volatile();
        graft(&root(), &Lower::root(Layer::Files));
    } else {
        mount_volatile();
        for (path, name, source) in tree().volatile_files.take() {
            graft_entry(&make_folders(&path, 0o755), name, source);
        }
    }
    durability::set_tracked(true);
}

/// Called once every process has gone. It may be called again while the member is off.
pub fn power_off(lose_unsynced: Option<bool>) {
    if lose_unsynced == Some(true) {
        durability::roll_back()
    } else {
        durability::commit_all().expect("only a mapped file can fail, and none is left")
    }
    for (folder, name) in [(&tree().root, "run"), (&tree().dev, "shm")] {
        folder.set_entry(&name.as_bytes().into(), None).into_iter().for_each(Inode::dismantle);
    }
}

/// Gives a name to a new inode that root owns, in place of whatever had it.
fn place(folder: &Rc<Inode>, name: &[u8], volume: Volume, mode: u32, body: Body) -> Rc<Inode> {
    let inode = Inode::new(volume, Attributes::new(mode, now_ns()), body);
    folder.set_entry(&name.into(), Some(&inode));
    inode
}

fn mount(folder: &Rc<Inode>, name: &str, volume: Volume, permissions: u32, directory: Directory) -> Rc<Inode> {
    place(folder, name.as_bytes(), volume, S_IFDIR | permissions, Body::Directory(directory))
}

fn lacks(folder: &Rc<Inode>, name: &str) -> bool {
    matches!(folder.find(name.as_bytes()), Ok(None))
}

/// The folder that a name leads to, if it leads to one that can hold files.
fn existing_folder(parent: &Rc<Inode>, name: &[u8]) -> Option<Rc<Inode>> {
    let found = walk().resolve(parent, name, true).ok()?;
    found.directory().is_ok().then_some(found)
}

/// Like `mkdir -p`, with `permissions` for the last folder.
fn make_folders(path: &[u8], permissions: u32) -> Rc<Inode> {
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).peekable();
    let mut folder = root();
    while let Some(name) = names.next() {
        let mode = S_IFDIR | if names.peek().is_some() { 0o755 } else { permissions };
        folder = existing_folder(&folder, name)
            .unwrap_or_else(|| place(&folder, name, folder.volume, mode, Body::Directory(Directory::empty())));
    }
    folder
}

fn write_file(folder: &Rc<Inode>, name: &str, text: &str) {
    let inode =
        place(folder, name.as_bytes(), folder.volume, S_IFREG | 0o644, Body::Regular(Regular::empty(folder.volume)));
    // A disk too small even for this has been reported as full.
    let _ = inode.regular().map(|file| file.write(&inode, 0, text.len(), &mut Reader::kernel(text.as_bytes())));
}

fn format_disk(boot: &Boot) {
    let attributes = Attributes { links: 1, ..Attributes::new(S_IFDIR | 0o755, now_ns()) };
    let root = Inode::new(Volume::Disk, attributes, Body::Directory(Directory::over(Lower::root(Layer::Base))));
    // One listing costs less than a miss for each name below.
    let _ = root.list();
    mount(&root, "proc", Volume::Proc, 0o555, Directory::generated(processes::Root));
    mount(&root, "sys", Volume::Sys, 0o555, Directory::generated(machine_files::SYS));
    let dev = mount(&root, "dev", Volume::Dev, 0o755, Directory::empty());
    mount(&dev, "pts", Volume::Terminals, 0o755, Directory::generated(devices::Terminals));
    for (name, (mode, body)) in devices::nodes() {
        place(&dev, name.as_bytes(), Volume::Dev, mode, body);
    }
    TREE.get_or_init(|| Tree { root, dev, volatile_files: RefCell::default() });

    for (path, permissions) in FOLDERS {
        make_folders(path.as_bytes(), *permissions);
    }
    for (path, name, target) in LINKS {
        let folder = make_folders(path.as_bytes(), 0o755);
        if lacks(&folder, name) {
            place(&folder, name.as_bytes(), folder.volume, S_IFLNK | 0o777, Body::Symlink(target.as_bytes().into()));
        }
    }
    let etc = make_folders(b"etc", 0o755);
    for (name, text) in ETC_DEFAULTS.iter().filter(|(name, _)| lacks(&etc, name)) {
        write_file(&etc, name, text);
    }
    if lacks(&etc, "pam.d") && lacks(&etc, "pam.conf") {
        write_file(&make_folders(b"etc/pam.d", 0o755), "other", PAM_RULES);
    }
    write_file(&etc, "hosts", &hosts(boot));
    write_file(&etc, "hostname", &format!("{}\n", boot.members[usize::from(boot.index)]));
    write_file(&etc, "machine-id", &format!("{:032x}\n", entropy::random::<u128>()));
    write_file(&etc, "nsswitch.conf", NAME_SERVICES);
    write_file(&etc, "resolv.conf", &format!("nameserver {NAME_SERVER}\n"));
}

fn hosts(boot: &Boot) -> String {
    let members = (0..).zip(&boot.members).map(|(index, name)| format!("{}\t{name}\n", member_v4(index)));
    "127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\n".to_owned() + &members.collect::<String>()
}

fn mount_volatile() {
    mount(&tree().dev, "shm", Volume::Shm, 0o1777, Directory::empty());
    let run = mount(&tree().root, "run", Volume::Run, 0o755, Directory::empty());
    mount(&run, "lock", Volume::Run, 0o1777, Directory::empty());
    mount(&run, "lockstep", Volume::Run, 0o755, Directory::generated(lockstep::FILES));
}

/// Lays a folder of the member's `files` over a folder of the tree. Only where both have a folder
/// does it go deeper. It follows the tree's links, so that a file for `/bin` joins `/usr/bin`.
fn graft(folder: &Rc<Inode>, source: &Lower) {
    for (name, _) in source.list() {
        let source = source.join(&name);
        graft_entry(folder, name, source);
    }
}

fn graft_entry(folder: &Rc<Inode>, name: Name, source: Lower) {
    let Some(inode) = source.clone().load(folder.volume, None) else { return };
    match existing_folder(folder, &name) {
        Some(existing) if inode.is_directory() => graft(&existing, &source),
        _ => {
            folder.set_entry(&name, Some(&inode));
            if matches!(folder.volume, Volume::Run | Volume::Shm) {
                tree().volatile_files.borrow_mut().push((path_from(&root(), folder), name, source));
            }
        }
    }
}
