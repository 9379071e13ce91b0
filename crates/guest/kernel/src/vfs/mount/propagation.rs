//! Shared subtrees: which mounts repeat what is mounted and unmounted in another.

use super::Mount;
use crate::{prelude::*, vfs::Path};
use alloc::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Propagation {
    Shared,
    Slave,
    Private,
    Unbindable,
}

/// How a copy stands to its original.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Likeness {
    /// It has the same peers and the same master.
    Peer,
    Slave,
    /// A slave, and the first of a new group of peers.
    SharedSlave,
}

/// Mounts by id.
type Mounts = RefCell<BTreeMap<u32, Weak<Mount>>>;

/// Mounts that repeat each other's changes, and the slaves that repeat theirs.
#[derive(Default)]
pub(super) struct Group {
    pub id: u32,
    peers: Mounts,
    slaves: Mounts,
}

#[derive(Default)]
pub(super) struct Sharing {
    group: RefCell<Option<Rc<Group>>>,
    master: RefCell<Option<Rc<Group>>>,
    pub is_unbindable: Cell<bool>,
}

/// One group of peers that a change reaches, or one slave that has no peers.
pub(super) struct Receivers {
    /// Those of them that show the place of the change.
    pub places: Vec<Path>,
    /// The index of the nearest receivers above that have a place. The origin's own peers come first, and have none.
    pub master: Option<usize>,
}

fn living(mounts: &Mounts) -> Vec<Rc<Mount>> {
    mounts.borrow().values().filter_map(Weak::upgrade).collect()
}

impl Group {
    fn new() -> Rc<Self> {
        static LAST_ID: Global<Cell<u32>> = Global::new(Cell::new(0));
        LAST_ID.update(|id| id + 1);
        Rc::new(Self { id: LAST_ID.get(), ..Self::default() })
    }

    pub fn peers(&self) -> Vec<Rc<Mount>> {
        living(&self.peers)
    }
}

impl Mount {
    pub(super) fn group(&self) -> Option<Rc<Group>> {
        self.sharing.group.borrow().clone()
    }

    pub(super) fn master(&self) -> Option<Rc<Group>> {
        self.sharing.master.borrow().clone()
    }

    pub(super) fn is_shared(&self) -> bool {
        self.group().is_some()
    }

    fn set_group(self: &Rc<Self>, group: Option<Rc<Group>>) {
        self.enlist(&self.sharing.group, group, |group| &group.peers);
    }

    fn set_master(self: &Rc<Self>, master: Option<Rc<Group>>) {
        self.enlist(&self.sharing.master, master, |group| &group.slaves);
    }

    fn enlist(self: &Rc<Self>, link: &RefCell<Option<Rc<Group>>>, to: Option<Rc<Group>>, list: fn(&Group) -> &Mounts) {
        link.take().inspect(|old| drop(list(old).borrow_mut().remove(&self.id)));
        to.as_ref().inspect(|new| drop(list(new).borrow_mut().insert(self.id, Rc::downgrade(self))));
        link.replace(to);
    }

    pub(super) fn share_like(self: &Rc<Self>, original: &Self, likeness: Likeness) {
        self.set_master(if likeness == Likeness::Peer { original.master() } else { original.group() });
        self.set_group(match likeness {
            Likeness::Peer => original.group(),
            Likeness::Slave => None,
            Likeness::SharedSlave => Some(Group::new()),
        });
    }

    pub fn set_propagation(self: &Rc<Self>, propagation: Propagation) {
        match (propagation, self.group()) {
            (Propagation::Shared, None) => self.set_group(Some(Group::new())),
            (Propagation::Shared, _) | (_, None) => {}
            (_, Some(group)) => {
                self.set_group(None);
                if group.peers.borrow().is_empty() {
                    living(&group.slaves).iter().for_each(|slave| slave.set_master(self.master()));
                } else {
                    self.set_master(Some(group));
                }
            }
        }
        if matches!(propagation, Propagation::Private | Propagation::Unbindable) {
            self.set_master(None);
        }
        if propagation != Propagation::Slave {
            self.sharing.is_unbindable.set(propagation == Propagation::Unbindable);
        }
    }
}

/// Where else a mount or an unmount at `origin` happens. Masters come before their slaves.
pub(super) fn receivers(origin: &Path) -> Vec<Receivers> {
    let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
    let mut pending = VecDeque::from([(origin.mount.clone(), None)]);
    while let Some((mount, master)) = pending.pop_front() {
        let group = mount.group();
        if group.as_ref().is_some_and(|group| !seen.insert(group.id)) {
            continue;
        }
        let mounts = group.as_ref().map_or_else(|| vec![mount], |group| group.peers());
        let receives = |mount: &Rc<Mount>| {
            mount.id != origin.mount.id && mount.namespace().is_some() && origin.dentry.is_within(&mount.root)
        };
        let places: Vec<_> =
            mounts.into_iter().filter(receives).map(|mount| Path { mount, dentry: origin.dentry.clone() }).collect();
        let next = if places.is_empty() && master.is_some() { master } else { Some(all.len()) };
        pending.extend(group.iter().flat_map(|group| living(&group.slaves)).map(|slave| (slave, next)));
        all.push(Receivers { places, master });
    }
    all
}
