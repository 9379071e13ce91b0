//! A Compose service's mounts.

use super::{
    boot::{initial_namespace, make_folders, place},
    tmp::TMPFS,
};
use crate::{
    machine,
    prelude::*,
    vfs::{
        self, Mount, Path, find_as_kernel,
        tree::{Body, Lower, Regular},
    },
};
use linux_raw_sys::general::{MS_NOATIME, MS_RDONLY, S_IFREG};
use lockstep_device::service;
use lockstep_platform::base::Layer;

/// How many of them have been filled, by this boot or an earlier one.
static FILLED: Global<Cell<usize>> = Global::new(Cell::new(0));

/// Gives each volume's folder on a new disk what the image has where it is mounted.
pub(super) fn format(mounts: &[service::Mount]) {
    for (mount, folder) in mounts.iter().filter_map(|mount| Some((mount, mount.folder.as_ref()?))) {
        let (above, name) = folder.rsplit_once('/').expect("it is absolute");
        let above = make_folders(above.as_bytes(), 0o755);
        let covered = find_as_kernel(mount.path.as_bytes()).ok().filter(|_| mount.copies_image);
        let original = covered.and_then(|covered| {
            let path = covered.spell(&initial_namespace().root());
            let names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
            names.fold(Lower::root(Layer::Base), |lower, name| lower.join(name)).load(&above.inode().volume)
        });
        let is_filled = find_as_kernel(folder.as_bytes()).is_ok_and(|it| it.inode().is_empty_folder() == Ok(false));
        if let Some(original) = original.filter(|original| original.is_directory() && !is_filled) {
            above.inode().set_entry(&name.as_bytes().into(), Some(&original));
        }
        let mounted = format!("{folder}/{}", mount.subpath);
        if find_as_kernel(mounted.as_bytes()).is_err() {
            make_folders(mounted.as_bytes(), 0o755);
        }
    }
}

/// It waits for the members that it shares volumes with.
pub fn mount_volumes() -> core::result::Result<(), String> {
    for (nth, wanted) in machine::boot().service.mounts.iter().enumerate() {
        mount(wanted, nth >= FILLED.get()).map_err(|error| format!("cannot mount {}: {error:?}", wanted.path))?;
        FILLED.update(|filled| filled.max(nth + 1));
    }
    // What a boot writes is durable.
    vfs::shared::take_unflushed();
    if machine::boot().service.read_only {
        initial_namespace().root().mount.forbid_writes();
    }
    Ok(())
}

/// Faults and copies still find the files of a member that is off where its programs had them, unless it shares them.
pub fn show_own_volumes() {
    let boot = machine::boot();
    let own = boot.service.mounts.iter().filter(|wanted| wanted.folder.is_some() && wanted.shared.is_none());
    // A disk that has been wiped has none.
    own.for_each(|wanted| _ = mount(wanted, false));
}

fn mount(wanted: &service::Mount, is_new: bool) -> Result<()> {
    let bits = MS_NOATIME | if wanted.read_only { MS_RDONLY } else { 0 };
    let mount = match (&wanted.folder, wanted.shared) {
        (None, _) => Mount::of(&TMPFS, b"tmpfs", bits, &wanted.options)?,
        (Some(folder), None) => {
            Mount::part(find_as_kernel(format!("{folder}/{}", wanted.subpath).as_bytes())?.dentry, bits)
        }
        (Some(folder), Some(number)) => {
            let original = is_new.then(|| find_as_kernel(folder.as_bytes())).transpose()?;
            Mount::part(vfs::shared::open(number, original.as_ref().map(Path::inode), &wanted.subpath)?, bits)
        }
    };
    let at = find_as_kernel(wanted.path.as_bytes()).or_else(|_| {
        let (above, name) = wanted.path.rsplit_once('/').expect("it is absolute");
        if mount.root.inode().is_directory() {
            make_folders(wanted.path.as_bytes(), 0o755);
        } else {
            let above = make_folders(above.as_bytes(), 0o755);
            place(&above, name.as_bytes(), S_IFREG | 0o644, Body::Regular(Regular::empty(&above.inode().volume)));
        }
        find_as_kernel(wanted.path.as_bytes())
    })?;
    initial_namespace().add(&mount, at)
}
