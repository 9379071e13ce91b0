//! `/run`, and Lockstep's folders in it. A machine has it in memory, and a container on its disk.

use super::{
    boot::{initial_namespace, make_folders, mount_usual, place, try_make_folders},
    lockstep,
    tmp::TMPFS,
};
use crate::{
    machine,
    prelude::*,
    vfs::{
        Mount, Path,
        tree::{Attributes, Body, Directory, Lower},
    },
};
use linux_raw_sys::general::{MS_NOATIME, S_IFDIR};
use lockstep_platform::base::Layer;

/// Holds a container's folders of Lockstep's, and is in no tree.
static OWN: Global<RefCell<Option<Path>>> = Global::new(RefCell::new(None));

pub(super) fn power_on(is_first: bool) {
    let is_container = machine::boot().service.is_container;
    if !is_container {
        mount_usual(&("tmpfs", "/run", &TMPFS, "mode=755"));
    }
    if is_first || !is_container {
        copy_images();
        make_folders(b"run/lock", 0o1777);
    }
    OWN.replace(is_container.then(|| Mount::of(&TMPFS, b"tmpfs", MS_NOATIME, "").expect("it has no option").root()));
    let own = OWN.borrow().clone().unwrap_or_else(|| make_folders(b"run", 0o755));
    place(&own, b"lockstep", S_IFDIR | 0o755, Body::Directory(Directory::generated(lockstep::Files)));
    lockstep::make_output_folder(&machine::boot(), &own);
    show_own_folders();
}

/// Mounts them in what is a container's `/run` now.
pub(super) fn show_own_folders() {
    let Some(own) = OWN.borrow().clone().filter(|_| machine::is_on()) else { return };
    for name in ["lockstep", lockstep::output_folder_name()] {
        let Ok(Some(folder)) = own.child(name.as_bytes()) else { continue };
        let at = try_make_folders(format!("run/{name}").as_bytes(), 0o755);
        let is_shown = at.as_ref().is_ok_and(|at| at.dentry.is(&folder.dentry));
        if !is_shown && at.and_then(|at| initial_namespace().add(&Mount::part(folder.dentry, MS_NOATIME), at)).is_err()
        {
            machine::notice(&format!("/run/{name} was not mounted, since a file is in the way"));
        }
    }
}

/// Images keep folders for their sockets and locks in `/run`, which container runtimes leave in place.
fn copy_images() {
    let (source, folder) = (Lower::root(Layer::Base).join(b"run"), make_folders(b"run", 0o755));
    let load = |source: Lower| source.load(&folder.inode().volume);
    let Some(original) = (!machine::boot().host_base).then(|| load(source.clone())).flatten() else { return };
    if original.is_directory() {
        let Attributes { mode, uid, gid, .. } = original.attributes();
        folder.inode().edit(|own| *own = Attributes { mode, uid, gid, ..*own });
        for (name, _) in source.list() {
            folder.inode().set_entry(&name, load(source.join(&name)).as_ref());
        }
    }
}
