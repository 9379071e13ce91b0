//! Closing sockets that were sent to themselves or to each other, and that no program can reach any more.
//!
//! As on Linux, they are looked for when some Unix socket closes, or when very many are on their way.

use super::{Role, Unix};
use crate::{
    file::OpenFile,
    net::socket::SocketFile,
    prelude::*,
    sched::{Timer, clock},
};
use core::{any::Any, cell::LazyCell};

/// A search waits this long, so that one serves all the sockets of a process that ends.
const DELAY_NS: u64 = 1_000_000;
/// It waits this much more for each socket to look at, so that searches take a small share of the time.
const DELAY_PER_HOLDER_NS: u64 = 20_000;
const MANY_HOLDERS: usize = 1000;

/// By inode, the sockets that another may be on its way to.
static HOLDERS: Global<RefCell<BTreeMap<u64, Weak<Unix>>>> = Global::new(RefCell::new(BTreeMap::new()));
static IS_DUE: Global<Cell<bool>> = Global::new(Cell::new(false));
static COLLECTOR: Global<LazyCell<Timer>> = Global::new(LazyCell::new(|| Timer::new(collect)));

fn as_unix(open: &OpenFile) -> Option<Rc<Unix>> {
    (open.downcast::<SocketFile>()?.family.clone() as Rc<dyn Any>).downcast().ok()
}

pub fn note_sent(receiver: &Unix, rights: &[Rc<OpenFile>]) {
    if rights.iter().any(|open| as_unix(open).is_some()) {
        HOLDERS.borrow_mut().insert(receiver.common.inode, receiver.this.clone());
        if HOLDERS.borrow().len() > MANY_HOLDERS {
            collect_soon();
        }
    }
}

pub fn note_closed(socket: &Unix) {
    HOLDERS.borrow_mut().remove(&socket.common.inode);
    if !HOLDERS.borrow().is_empty() {
        collect_soon();
    }
}

fn collect_soon() {
    if !IS_DUE.replace(true) {
        COLLECTOR.set(clock::now() + DELAY_NS + HOLDERS.borrow().len() as u64 * DELAY_PER_HOLDER_NS);
    }
}

/// A socket, with the connections that it has yet to accept.
fn with_pending(socket: Rc<Unix>) -> Vec<Rc<Unix>> {
    let mut all = vec![socket.clone()];
    if let Role::Listener { pending, .. } = &*socket.role.borrow() {
        all.extend(pending.iter().cloned());
    }
    all
}

/// The sockets that wait at this one, each with its inode.
fn sent_to(holder: &Unix) -> Vec<(u64, Rc<OpenFile>)> {
    holder.incoming.borrow().rights().filter_map(|open| Some((as_unix(open)?.common.inode, open.clone()))).collect()
}

/// The inodes of those that become reachable with this one.
fn behind(open: &OpenFile) -> Vec<u64> {
    as_unix(open).into_iter().flat_map(with_pending).flat_map(|it| sent_to(&it)).map(|(inode, _)| inode).collect()
}

/// Takes all the queues first, since dropping one closes other sockets.
fn empty(sockets: Vec<Rc<Unix>>) {
    drop(sockets.iter().map(|socket| socket.incoming.take()).collect::<Vec<_>>());
}

fn collect() {
    IS_DUE.set(false);
    let mut flying = BTreeMap::new();
    HOLDERS.borrow_mut().retain(|_, holder| {
        let sent = holder.upgrade().map(|holder| sent_to(&holder)).unwrap_or_default();
        let holds_any = !sent.is_empty();
        flying.extend(sent);
        holds_any
    });
    let mut inner_holds = BTreeMap::<u64, usize>::new();
    flying.values().flat_map(|open| behind(open)).for_each(|inode| *inner_holds.entry(inode).or_default() += 1);
    // One hold is that of `flying`.
    let is_held = |&(inode, open): &(&u64, &Rc<OpenFile>)| {
        Rc::strong_count(open) > 1 + inner_holds.get(inode).unwrap_or(&0) || Rc::strong_count(&open.file) > 1
    };
    let mut reachable: Vec<u64> = flying.iter().filter(is_held).map(|(&inode, _)| inode).collect();
    while let Some(inode) = reachable.pop() {
        reachable.extend(flying.remove(&inode).iter().flat_map(|open| behind(open)));
    }
    empty(flying.values().filter_map(|open| as_unix(open)).flat_map(with_pending).collect());
}

/// Undoes every ring, so that nothing in one outlives its boot.
pub fn power_off() {
    IS_DUE.set(false);
    COLLECTOR.cancel();
    empty(HOLDERS.take().values().filter_map(Weak::upgrade).collect());
}
