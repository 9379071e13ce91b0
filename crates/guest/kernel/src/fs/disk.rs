//! The member's disk: the base, and what Debian's programs expect beside it.

use super::boot::{self, make, make_folders, place};
use crate::{
    entropy,
    prelude::*,
    vfs::{
        Dentry, FileSystem, Path, Storage, Volume,
        tree::{Attributes, Body, Directory, Inode, Lower, Regular, now_ns},
    },
};
use linux_raw_sys::general::{EXT4_SUPER_MAGIC, S_IFDIR, S_IFLNK, S_IFREG};
use lockstep_device::Boot;
use lockstep_platform::base::Layer;
use lockstep_routing::cluster::{NAME_SERVER, member_v4};

pub static DISK: FileSystem =
    FileSystem { name: "ext4", magic: EXT4_SUPER_MAGIC, storage: Storage::Disk, mount: |_| Ok(root()) };

/// It is held here so that the files outlive every mount.
static ROOT: Global<RefCell<Option<Rc<Dentry>>>> = Global::new(RefCell::new(None));

/// These start empty, whatever the base has there.
const MOUNT_POINTS: &[&str] = &["proc", "sys", "dev", "run"];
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
const MAX_SETTING_BYTES: u64 = 16 << 20;
const NAME_SERVICES: &str =
    "passwd: files\ngroup: files\nshadow: files\nhosts: files dns\nservices: files\nprotocols: files\n";

fn root() -> Rc<Dentry> {
    ROOT.borrow_mut().get_or_insert_with(load_root).clone()
}

pub fn make_disk_read_only() {
    root().volume().is_read_only.set(true);
}

/// The next mount finds a blank disk.
pub(super) fn discard() {
    ROOT.take();
    crate::vfs::tree::unload_hard_links();
}

fn load_root() -> Rc<Dentry> {
    let root = Volume::new(&DISK).root(0o755, Directory::over(Lower::root(Layer::Base)));
    // One listing costs less than a miss for each name that a boot looks for.
    let _ = root.inode().list();
    for name in MOUNT_POINTS {
        let attributes = Attributes::new(S_IFDIR | 0o755, now_ns());
        let folder = Inode::new(&root.inode().volume, attributes, Body::Directory(Directory::empty()));
        root.inode().set_entry(&name.as_bytes().into(), Some(&folder));
    }
    root
}

pub(super) fn lacks(folder: &Path, name: &str) -> bool {
    matches!(folder.inode().find(name.as_bytes()), Ok(None))
}

pub(super) fn write_file(folder: &Path, name: &str, contents: impl AsRef<[u8]>) -> Rc<Inode> {
    let bytes = contents.as_ref();
    let inode = place(folder, name.as_bytes(), S_IFREG | 0o644, Body::Regular(Regular::empty(&folder.inode().volume)));
    // A disk too small even for this has been reported as full.
    let _ = inode.regular().map(|file| file.write(&inode, 0, bytes.len(), &mut Reader::kernel(bytes)));
    inode
}

/// Fills in a new disk.
pub fn format(boot: &Boot) {
    // An image's link may lead into a volume, which is not mounted yet.
    let unless_taken = |path: &str, permissions| make(&boot::root(), path.as_bytes(), S_IFDIR | permissions, 0).ok();
    for (path, permissions) in FOLDERS {
        unless_taken(path, *permissions);
    }
    for (path, name, target) in LINKS {
        if let Some(folder) = unless_taken(path, 0o755).filter(|folder| lacks(folder, name)) {
            place(&folder, name.as_bytes(), S_IFLNK | 0o777, Body::Symlink(target.as_bytes().into()));
        }
    }
    let etc = make_folders(b"etc", 0o755);
    for (name, text) in ETC_DEFAULTS.iter().filter(|(name, _)| lacks(&etc, name)) {
        write_file(&etc, name, text);
    }
    if lacks(&etc, "pam.d") && lacks(&etc, "pam.conf") {
        write_file(&make_folders(b"etc/pam.d", 0o755), "other", PAM_RULES);
    }
    for (name, text) in name_files(boot) {
        write_file(&etc, name, text);
    }
    write_file(&etc, "machine-id", format!("{:032x}\n", entropy::random::<u128>()));
    write_file(&etc, "nsswitch.conf", NAME_SERVICES);
}

fn name_files(boot: &Boot) -> [(&'static str, String); 3] {
    let resolver = format!("nameserver {NAME_SERVER}\n{}", boot.service.resolver);
    [("hosts", hosts(boot)), ("hostname", format!("{}\n", boot.hostname())), ("resolv.conf", resolver)]
}

/// Docker writes those files anew at each start of a container, unless it was given its own.
pub(super) fn restore_names(boot: &Boot) {
    let Some(etc) = root().child(b"etc").ok().flatten().filter(|_| boot.service.is_container) else { return };
    let files = Lower::root(Layer::Files);
    let has_etc = files.list().contains(&(b"etc"[..].into(), S_IFDIR));
    let given = if has_etc { files.join(b"etc").list() } else { Vec::new() };
    for (name, text) in name_files(boot).into_iter().filter(|it| given.iter().all(|own| *own.0 != *it.0.as_bytes())) {
        let Ok(old) = etc.child(name.as_bytes()) else { continue };
        // It stays the same file if it can, since it may be mounted over a volume.
        if old.as_ref().is_none_or(|old| rewrite(old.inode(), text.as_bytes()).is_err())
            && let Ok(file) = Regular::holding(text.as_bytes(), etc.volume())
        {
            place(&boot::root().with(etc.clone()), name.as_bytes(), S_IFREG | 0o644, Body::Regular(file));
            old.inspect(Dentry::note_removed);
        }
    }
}

fn rewrite(inode: &Rc<Inode>, bytes: &[u8]) -> Result<()> {
    let (file, mut old) = (inode.regular().ok_or(Errno::EINVAL)?, vec![0; bytes.len() + 1]);
    let len = file.read(0, &mut Writer::kernel(&mut old))?;
    if old[..len] == *bytes { Ok(()) } else { file.replace(inode, bytes) }
}

/// A small file in `/etc`, with what it holds. No fault of the disk is met.
fn read_setting(name: &[u8]) -> Option<(Rc<Inode>, Vec<u8>)> {
    let inode = root().child(b"etc").ok()??.child(name).ok()??.inode().clone();
    let file = inode.regular().filter(|file| file.size() <= MAX_SETTING_BYTES)?;
    let mut bytes = vec![0; file.size() as usize];
    file.read(0, &mut Writer::kernel(&mut bytes)).ok()?;
    Some((inode, bytes))
}

/// Whether the first server in `/etc/resolv.conf` is the built-in one, which is known to have the members' names.
pub fn asks_built_in_server() -> bool {
    read_setting(b"resolv.conf").is_some_and(|(_, bytes)| {
        let first =
            String::from_utf8_lossy(&bytes).lines().find_map(|it| it.strip_prefix("nameserver")?.trim().parse().ok());
        first == Some(core::net::IpAddr::from(NAME_SERVER))
    })
}

/// Replaces the lines of `/etc/hosts` for which `edit` gives another. No fault of the disk is met.
pub fn edit_hosts(edit: impl Fn(&str) -> Option<String>) -> Option<()> {
    let (inode, old) = read_setting(b"hosts")?;
    let edited =
        |line: &[u8]| str::from_utf8(line).ok().and_then(&edit).map_or_else(|| line.into(), String::into_bytes);
    let new = Vec::from_iter(old.split(|byte| *byte == b'\n').map(edited)).join(&b'\n');
    if new != old {
        inode.regular()?.replace(&inode, &new).ok()?;
        // Go's resolver reads it again only if this has changed.
        inode.edit(|attributes| attributes.modified_ns = now_ns());
    }
    Some(())
}

fn hosts(boot: &Boot) -> String {
    let members = (0..).zip(&boot.members).map(|(index, name)| format!("{}\t{name}\n", member_v4(index)));
    let others = boot.service.addressing.as_ref().map_or_else(|| members.collect(), |own| own.hosts.clone());
    "127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\n".to_owned() + &others
}
