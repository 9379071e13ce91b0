//! What members that share a file tell each other of their locks on it.

use super::{
    Lock, Owner,
    waits::{WAITS, Wait},
};
use crate::{machine, prelude::*, sched::Events, vfs::tree::Inode};
use core::ops::Range;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Claim {
    kind: Kind,
    /// That of a POSIX lock's owner.
    table: Option<u64>,
    range: Range<u64>,
    exclusive: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Kind {
    WholeFile,
    Record,
    Awaited,
}

/// This member's locks on an inode, and the POSIX locks that it waits for.
pub fn own(inode: &Inode) -> Vec<Claim> {
    let (locks, mut own) = (&inode.extras().locks, Vec::new());
    let mut claim = |kind, owner, range: &Range<u64>, Lock { exclusive, .. }| match owner {
        Owner::Table(id) => own.push(Claim { kind, table: Some(id), range: range.clone(), exclusive }),
        Owner::Description(_) => own.push(Claim { kind, table: None, range: range.clone(), exclusive }),
        Owner::Remote(..) => {}
    };
    for (kind, table) in [(Kind::Record, &locks.records), (Kind::WholeFile, &locks.whole_file)] {
        for (owner, held) in table.0.borrow().iter() {
            held.iter().for_each(|(range, lock)| claim(kind, *owner, range, *lock));
        }
    }
    for wait in WAITS.borrow().iter().filter(|wait| wait.inode.is(inode)) {
        claim(Kind::Awaited, wait.owner, &wait.range, wait.lock);
    }
    own
}

/// Replaces another member's claims on an inode.
pub fn set_remote(inode: &Rc<Inode>, member: u16, claims: Vec<Claim>) {
    let (locks, is_its) =
        (&inode.extras().locks, |owner: &Owner| matches!(owner, Owner::Remote(of, _) if *of == member));
    for table in [&locks.records, &locks.whole_file] {
        table.0.borrow_mut().retain(|owner, _| !is_its(owner));
    }
    WAITS.borrow_mut().retain(|wait| !(is_its(&wait.owner) && wait.inode.is(inode)));
    // Waits on two volumes may close a cycle at the same moment. Only the later member looks again, so that one backs off.
    if member < machine::boot().index && claims.iter().any(|claim| claim.kind == Kind::Awaited) {
        WAITS.borrow().iter().for_each(|wait| wait.inode.extras().locks.changed.notify(Events::IN));
    }
    for Claim { kind, table, range, exclusive } in claims {
        let (owner, lock) = (Owner::Remote(member, table), Lock { exclusive, pid: 0 });
        match kind {
            Kind::WholeFile => locks.set(inode, &locks.whole_file, owner, range, Some(lock)),
            Kind::Record => locks.set(inode, &locks.records, owner, range, Some(lock)),
            Kind::Awaited => {
                WAITS.borrow_mut().push(Wait { thread: None, owner, inode: inode.clone(), range, lock }.into())
            }
        }
    }
    locks.changed.notify(Events::IN);
}
