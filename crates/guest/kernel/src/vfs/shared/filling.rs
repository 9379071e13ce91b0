//! What a volume begins with.
//!
//! Docker fills an empty volume from the image of each container that it makes, and starts none before all are made. So the
//! lease first goes from member to member in that order, until one has filled the volume. A kernel takes its turn even
//! while its member is frozen or off.

use super::{Replica, changes::Shape, create, evading::preparing, lease::Message, mirror, pieces};
use crate::{
    machine,
    prelude::*,
    sched,
    vfs::{
        Dentry,
        tree::{Attributes, Inode},
    },
};
use lockstep_device::service::Sharing;

#[derive(Default)]
pub(super) struct Filling {
    /// How many members have had their turn and left it empty.
    passes: Cell<u16>,
    has_offered: Cell<bool>,
    offer: RefCell<Option<(Sharing, Option<Rc<Inode>>)>>,
    pub(super) error: Cell<Option<Errno>>,
}

/// Says what this member would fill a volume with. Only its first offer counts.
pub fn offer(sharing: Sharing, original: Option<Rc<Inode>>) {
    let replica = Replica::numbered(sharing.volume);
    if !replica.filling.has_offered.replace(true) {
        replica.root.volume().quota.cap_bytes.set(machine::boot().disk_bytes);
        replica.filling.offer.replace(Some((sharing, original)));
        replica.fill_in_turn();
    }
}

impl Replica {
    pub(super) fn hear_pass(&self) {
        self.filling.passes.update(|passes| passes + 1);
        self.fill_in_turn();
    }

    fn fill_in_turn(&self) {
        let due = self.filling.offer.borrow_mut().take_if(|(sharing, _)| sharing.turn == self.filling.passes.get());
        let Some((sharing, original)) = due else { return };
        sched::off_the_clock(|| {
            self.filling.error.set(original.and_then(|original| preparing(|| copy_tree(&original, &self.root)).err()));
            self.send_changes();
        });
        // What a boot writes is durable.
        super::take_unflushed();
        let is_done = sharing.is_last || self.root.inode().is_empty_folder() == Ok(false);
        self.send(if is_done { &Message::Release } else { &Message::Pass });
        self.post();
    }
}

fn copy_tree(original: &Rc<Inode>, root: &Rc<Dentry>) -> Result<()> {
    // A folder that was only made to be mounted says nothing of who is to own the volume.
    let Attributes { mode, uid, gid, .. } = original.attributes();
    if (mode & 0o7777, uid, gid) != (0o755, 0, 0) {
        root.inode().change(|own| *own = Attributes { mode, uid, gid, ..*own });
    }
    let mut linked = BTreeMap::new();
    let mut pending = vec![(original.clone(), root.clone())];
    while let Some((from, to)) = pending.pop() {
        for entry in from.list()? {
            let Some(inode) = from.find(&entry.name)? else { continue };
            if let Some(copy) = linked.get(&inode.number) {
                mirror::last(to.clone(), &entry.name).add(copy)?;
                continue;
            }
            let copy = create(&to, &entry.name, inode.attributes(), Shape::of(&inode).body(to.volume()))?;
            if !inode.is_directory() && inode.attributes().links > 1 {
                linked.insert(inode.number, copy.inode().clone());
            }
            copy.inode().extras().xattrs.replace(inode.extras().xattrs.borrow().clone());
            if let Some((file, its_copy)) = inode.regular().zip(copy.inode().regular()) {
                for (offset, bytes) in pieces(file, 0..file.size()) {
                    its_copy.write(copy.inode(), offset, bytes.len(), &mut Reader::kernel(&bytes))?;
                }
                (its_copy.size() == file.size()).then_some(()).ok_or(Errno::ENOSPC)?;
            } else if inode.is_directory() {
                pending.push((inode, copy));
            }
        }
    }
    Ok(())
}
