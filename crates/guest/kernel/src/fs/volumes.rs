//! A Compose service's mounts.

use super::{
    boot::{DANGLING_LINKS, initial_namespace, make, mount_devices, root},
    run,
    tmp::TMPFS,
};
use crate::{
    machine,
    prelude::*,
    vfs::{
        self, Credentials, Dentry, Mount, Path, Walk, find_as_kernel,
        shared::places,
        tree::{Directory, Inode, Lower},
    },
};
use linux_raw_sys::general::{MS_NOATIME, MS_NODEV, MS_NOEXEC, MS_NOSUID, MS_RDONLY, S_IFDIR, S_IFREG};
use lockstep_device::service;
use lockstep_platform::base::Layer;

/// These stay in sight under a mount of a folder above them. Docker mounts the first three over any volume.
const KEPT_FILES: [&str; 4] = ["/etc/hostname", "/etc/hosts", "/etc/resolv.conf", "/run/antithesis/stop_faults"];

/// A second root on the disk, which has the volumes' folders. No path leads there, so no mount covers them.
static STORE: Global<RefCell<Option<Rc<Dentry>>>> = Global::new(RefCell::new(None));
/// The latest mount for each of the service's, by its place among them.
static MOUNTED: Global<RefCell<BTreeMap<usize, Mounted>>> = Global::new(RefCell::new(BTreeMap::new()));

struct Mounted {
    mount: Weak<Mount>,
    /// What it shows, or showed.
    top: Weak<Inode>,
    /// Where it was made.
    path: Vec<u8>,
}

/// The folder that the image has at a path, or a numbered copy of it.
fn of_image(path: &str, copy: Option<u16>) -> Option<Rc<Inode>> {
    let path = find_as_kernel(path.as_bytes()).ok()?.spell(&root());
    let names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
    let source = names.fold(Lower::root(Layer::Base), |lower, name| lower.join(name));
    copy.into_iter().fold(source, Lower::copied).load(&root().inode().volume).filter(|found| found.is_directory())
}

/// Moves what a new disk has for each volume out of its tree. An empty one gets what the image has where it is mounted.
pub(super) fn format(mounts: &[service::Mount]) {
    let volumes = || mounts.iter().filter_map(|mount| Some((mount, mount.folder.as_ref()?)));
    let store = || {
        let new = || root().dentry.volume().root(0o755, Directory::empty());
        root().with(STORE.borrow_mut().get_or_insert_with(new).clone())
    };
    let make_stored = |path: &str| make(&store(), &path.as_bytes()[1..], S_IFDIR | 0o755, 0);
    for (nth, (mount, folder)) in (0..).zip(volumes()) {
        let (above, name) = folder.rsplit_once('/').expect("it is absolute");
        let is_empty = make_stored(folder).is_ok_and(|made| made.inode().is_empty_folder() == Ok(true));
        let copy = || (is_empty && mount.copies_image).then(|| of_image(&mount.path, Some(nth))).flatten();
        if let (Some(original), Ok(above)) = (take_out(folder).or_else(copy), make_stored(above)) {
            above.inode().set_entry(&name.as_bytes().into(), Some(&original));
        }
    }
    for (mount, folder) in volumes().filter(|(mount, _)| mount.shared.is_none()) {
        // It may be a file, which stays.
        let _ = make_stored(&format!("{folder}/{}", mount.subpath));
    }
}

/// Takes a folder out of the tree, with those of Lockstep's above it that hold nothing else.
fn take_out(folder: &str) -> Option<Rc<Inode>> {
    let (above, name) = folder.rsplit_once('/')?;
    let parent = find_as_kernel(above.as_bytes()).ok()?;
    let taken = parent.child(name.as_bytes()).ok()??;
    parent.inode().set_entry(&name.as_bytes().into(), None);
    taken.dentry.note_removed();
    if above.contains("/lockstep") && parent.inode().is_empty_folder() == Ok(true) {
        take_out(above);
    }
    Some(taken.inode().clone())
}

fn find_stored(path: &str) -> Result<Rc<Dentry>> {
    let store = root().with(STORE.borrow().clone().ok_or(Errno::ENOENT)?);
    Ok(Walk::new(root(), Credentials::KERNEL).resolve(&store, &path.as_bytes()[1..], true)?.dentry)
}

pub(super) fn offer_shared(mounts: &[service::Mount]) {
    for (sharing, folder) in mounts.iter().filter_map(|mount| mount.shared.zip(mount.folder.as_ref())) {
        vfs::shared::offer(sharing, find_stored(folder).ok().map(|found| found.inode().clone()));
    }
}

fn mounted(nth: usize) -> Option<Rc<Mount>> {
    MOUNTED.borrow().get(&nth)?.mount.upgrade().filter(|mount| mount.root().is_within(&root()))
}

/// Whether the innermost of the service's mounts that show an entry are all `spared`. To unmount one spares nothing more.
pub fn is_spared(entry: &Rc<Dentry>) -> bool {
    let (boot, mounted) = (machine::boot(), MOUNTED.borrow());
    let decide = |above: Rc<Dentry>| {
        let all = mounted.iter().map(|(nth, it)| (boot.service.mounts[*nth].is_spared, it));
        let showing = all.filter(|(is_spared, it)| match it.mount.upgrade() {
            Some(mount) => mount.root.is(&above),
            None => !is_spared && it.top.upgrade().is_some_and(|top| top.is(above.inode())),
        });
        showing.map(|(is_spared, _)| is_spared).min()
    };
    entry.ancestry().find_map(decide).unwrap_or(false)
}

/// The path of a volume that has yet to be mounted in, at or above this one.
pub fn missing_volume(path: &str) -> Option<String> {
    let is_in =
        |inner: &str, outer: &str| format!("{inner}/").starts_with(&format!("{}/", outer.trim_end_matches('/')));
    let real = |path: &str| {
        find_as_kernel(path.as_bytes())
            .map_or_else(|_| path.into(), |it| String::from_utf8_lossy(&it.spell(&root())).into_owned())
    };
    let (boot, path) = (machine::boot(), real(path));
    let missing =
        boot.service.mounts.iter().enumerate().filter(|(nth, it)| it.folder.is_some() && mounted(*nth).is_none());
    missing.map(|(_, it)| real(&it.path)).find(|point| is_in(point, &path) || is_in(&path, point))
}

/// Mounts those that are not there. It waits for the members that it shares volumes with.
///
/// A dependency may yet make a part of a shared volume. So before the start such a mount is put off, with those in it.
/// It says whether the start has any work left. As in Docker, each start mounts what has a part's name by then, at what
/// has its place's name.
pub fn mount_volumes(has_started: bool) -> core::result::Result<bool, String> {
    let (boot, mut put_off) = (machine::boot(), Vec::<String>::new());
    if has_started {
        places::take().iter().for_each(|place| place.mount.dissolve());
    }
    for (nth, wanted) in boot.service.mounts.iter().enumerate() {
        let failure = |error| format!("cannot mount {}: {error:?}", wanted.path);
        if let Some(old) = mounted(nth) {
            let has_moved = MOUNTED.borrow()[&nth].path != old.root().spell(&root());
            if !has_started || !(has_moved || may_go_stale(wanted) && is_replaced(wanted, &old).map_err(failure)?) {
                continue;
            }
            old.dissolve();
        }
        let is_unready = |it: service::Sharing| vfs::shared::has_plain_part(it.volume, &wanted.subpath) == Ok(false);
        if put_off.iter().any(|outer| wanted.path.starts_with(outer))
            || !has_started && wanted.shared.is_some_and(is_unready)
        {
            put_off.push(format!("{}/", wanted.path));
            continue;
        }
        let mount = mount(wanted).map_err(failure)?;
        let (top, path) = (Rc::downgrade(mount.root.inode()), mount.root().spell(&root()));
        MOUNTED.borrow_mut().insert(nth, Mounted { mount: Rc::downgrade(&mount), top, path });
    }
    if boot.service.read_only && put_off.is_empty() {
        root().mount.forbid_writes();
    }
    Ok(!put_off.is_empty() || places::exist())
}

/// Gives a container a new `/dev`, and takes away each tmpfs with what is mounted in it, for [`mount_volumes`] to renew.
pub(super) fn empty_memory_mounts() {
    let boot = machine::boot();
    let in_memory = boot.service.mounts.iter().enumerate().filter(|(_, wanted)| wanted.folder.is_none());
    in_memory.filter_map(|(nth, _)| mounted(nth)).for_each(|mount| mount.dissolve());
    while let Some(old) = root().child(b"dev").ok().flatten().map(Path::topmost)
        && old.is_mount_root()
    {
        old.mount.dissolve();
    }
    mount_devices();
}

/// Faults and copies still find the files of a member that is off where its programs had them, and none that a mount hid.
pub fn show_volumes() {
    let boot = machine::boot();
    let had =
        boot.service.mounts.iter().enumerate().filter(|(nth, it)| is_own(it) || MOUNTED.borrow().contains_key(nth));
    for (_, wanted) in had {
        // Nothing can be made in a shared volume without its lease.
        if find_as_kernel(wanted.path.as_bytes()).is_ok() || !lies_in_shared(wanted) {
            // A disk that has been wiped has none.
            _ = mount(wanted);
        }
    }
}

pub(super) fn forget() {
    MOUNTED.take();
    STORE.take();
}

fn lies_in_shared(wanted: &service::Mount) -> bool {
    let is_outer = |it: &service::Mount| it.shared.is_some() && wanted.path.starts_with(&format!("{}/", it.path));
    machine::boot().service.mounts.iter().any(is_outer)
}

fn is_own(wanted: &service::Mount) -> bool {
    wanted.folder.is_some() && wanted.shared.is_none()
}

/// What is to be mounted, unless that is a tmpfs.
fn source(wanted: &service::Mount) -> Option<Result<Rc<Dentry>>> {
    part(wanted, &wanted.subpath)
}

fn part(wanted: &service::Mount, subpath: &str) -> Option<Result<Rc<Dentry>>> {
    let folder = wanted.folder.as_ref()?;
    Some(match wanted.shared {
        None => find_stored(&format!("{folder}/{subpath}")),
        Some(sharing) => vfs::shared::open(sharing.volume, subpath),
    })
}

/// Docker makes a folder for a path of the host's that is not there.
fn is_to_be_made(wanted: &service::Mount) -> bool {
    wanted.remakes_subpath && is_own(wanted) && machine::is_on() && matches!(source(wanted), Some(Err(Errno::ENOENT)))
}

/// Whether a program may replace what is mounted, or another member remove the place of a mount in it.
pub fn may_go_stale(wanted: &service::Mount) -> bool {
    let is_inner = |it: &service::Mount| it.path.starts_with(&format!("{}/", wanted.path));
    !wanted.subpath.is_empty() || wanted.shared.is_some() && machine::boot().service.mounts.iter().any(is_inner)
}

/// Whether its name now leads elsewhere. This brings a shared volume up to date.
fn is_replaced(wanted: &service::Mount, old: &Mount) -> Result<bool> {
    match source(wanted) {
        Some(Ok(new)) => Ok(!new.inode().is(old.root.inode())),
        Some(Err(error)) if !is_own(wanted) => Err(error),
        _ => Ok(is_to_be_made(wanted)),
    }
}

fn mount(wanted: &service::Mount) -> Result<Rc<Mount>> {
    let bits = MS_NOATIME | if wanted.read_only || !machine::is_on() && !is_own(wanted) { MS_RDONLY } else { 0 };
    if let Some(Ok(top)) = is_to_be_made(wanted).then(|| part(wanted, "")).flatten() {
        make(&root().with(top), wanted.subpath.as_bytes(), S_IFDIR | 0o755, 0)?;
    }
    let mount = source(wanted).map_or_else(|| tmpfs(wanted, bits), |source| Ok(Mount::part(source?, bits)))?;
    let mode = if mount.root.inode().is_directory() { S_IFDIR | 0o755 } else { S_IFREG | 0o644 };
    let kept = KEPT_FILES.map(|path| Some((path, find_as_kernel(path.as_bytes()).ok()?)));
    initial_namespace().stack(&mount, make(&root(), wanted.path.as_bytes(), mode, DANGLING_LINKS)?)?;
    vfs::sdk_files::note_mounted(&mount.root())?;
    if find_as_kernel(b"/run").is_ok_and(|run| run.is(&mount.root())) {
        run::show_own_folders();
    }
    for (path, file) in kept.into_iter().flatten() {
        if keep_in_sight(path, file, &mount).is_err() && machine::is_on() {
            machine::notice(&format!("{path} was not mounted, since {} has something in the way", wanted.path));
        }
    }
    Ok(mount)
}

/// Mounts the file that was at a path there again, if a new mount of a folder has hidden it.
fn keep_in_sight(path: &str, file: Path, new: &Rc<Mount>) -> Result<()> {
    let at = match find_as_kernel(path.as_bytes()) {
        Ok(seen) if seen.dentry.is(&file.dentry) || seen.is(&new.root()) => return Ok(()),
        Err(_) if machine::is_on() => make(&root(), path.as_bytes(), S_IFREG | 0o644, DANGLING_LINKS)?,
        seen => seen?,
    };
    let bits = MS_NOATIME | if machine::boot().service.read_only { MS_RDONLY } else { 0 };
    initial_namespace().stack(&Mount::part(file.dentry, bits), at)
}

fn tmpfs(wanted: &service::Mount, mut bits: u32) -> Result<Rc<Mount>> {
    // As with runc, it has the mode of the folder that it covers, unless an option gives another.
    let mut options =
        Vec::from_iter(of_image(&wanted.path, None).map(|covered| format!("mode={:o}", covered.attributes().mode)));
    for option in wanted.options.split(',') {
        match option {
            "noexec" => bits |= MS_NOEXEC,
            "nosuid" => bits |= MS_NOSUID,
            "nodev" => bits |= MS_NODEV,
            _ => options.push(option.to_owned()),
        }
    }
    Mount::of(&TMPFS, b"tmpfs", bits, &options.join(","))
}
