//! The links that were followed on the user's machine to find mounts. A later start would not see that one has changed.

use crate::{
    machine,
    prelude::*,
    vfs::{self, Last},
};
use alloc::collections::BTreeSet;
use lockstep_device::service::News;

/// Those that have not changed, or that the others have yet to hear of.
static UNCHANGED: Global<RefCell<BTreeSet<String>>> = Global::new(RefCell::new(BTreeSet::new()));

pub(super) fn power_on() {
    UNCHANGED.replace(machine::boot().service.followed_links.iter().cloned().collect());
}

/// A name is about to be pointed elsewhere, or at nothing. One that is new, as in a volume that is being filled, replaces no link.
#[inline]
pub fn note_name(last: &Last) {
    if !UNCHANGED.borrow().is_empty()
        && machine::is_on()
        && let Ok(Some(old)) = last.folder.child(&last.name)
    {
        tell_of_changes(last, old.inode().regular().is_none());
    }
}

#[cold]
fn tell_of_changes(last: &Last, may_have_link: bool) {
    let (boot, number) = (machine::boot(), vfs::shared::number_of(last.folder.inode()));
    // A volume of the member's own has its whole path on the disk.
    let shared = boot.service.mounts.iter().find(|it| it.shared.is_some_and(|it| Some(it.volume) == number));
    let top = shared.and_then(|mount| mount.folder.as_deref()).unwrap_or_default();
    let above = last.folder.dentry.ancestry().filter_map(|entry| Some(entry.place()?.1));
    let path = [top.as_bytes(), &vfs::join([last.name.clone()].into_iter().chain(above).collect())].concat();
    let is_hit = |link: &String| match link.ends_with('/') {
        true => may_have_link && path.starts_with(link.as_bytes()),
        false => matches!(link.as_bytes().strip_prefix(&path[..]), Some([] | [b'/', ..])),
    };
    UNCHANGED.borrow_mut().extract_if(.., is_hit).for_each(|link| machine::tell(News::LinkChanged(link)));
}
