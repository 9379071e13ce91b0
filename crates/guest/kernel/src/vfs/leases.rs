//! Leases and `F_NOTIFY`: signals to a file's holder when somebody else opens it, or changes a folder.

use super::{access::Credentials, anchor::Anchor, tree::Inode};
use crate::{
    file::OpenFile,
    io::Notifier,
    prelude::*,
    sched::{self, Events, WaitQueue, Woken, clock},
    time::SECOND_NS,
};
use linux_raw_sys::general::*;

struct Lease {
    /// It lives as long as the description that holds the lease.
    holder: Weak<Notifier>,
    kind: u32,
    /// While it is being broken: what the holder may keep, and when it loses the rest regardless.
    ending: Option<(u32, u64)>,
}

/// Those on one inode.
#[derive(Default)]
pub struct Leases {
    held: RefCell<Vec<Lease>>,
    changed: WaitQueue,
    /// For a folder: who asked to be told of which `DN_` events.
    notices: RefCell<Vec<(Weak<Notifier>, u32)>>,
}

impl Leases {
    /// Drops those whose holders have closed the file or run out of time.
    fn current(&self) -> core::cell::RefMut<'_, Vec<Lease>> {
        let mut held = self.held.borrow_mut();
        for lease in held.iter_mut() {
            lease.kind = lease.ending.take_if(|(_, at_ns)| *at_ns <= clock::now()).map_or(lease.kind, |(kept, _)| kept);
        }
        held.retain(|lease| lease.kind != F_UNLCK && lease.holder.strong_count() > 0);
        held
    }

    /// A description of the file is closing.
    pub(super) fn note_close(&self) {
        self.changed.notify(Events::IN);
    }

    /// Tells those who asked of an inotify event in this folder.
    pub(super) fn announce(&self, event: u32) {
        let kinds = [
            (IN_ACCESS, DN_ACCESS),
            (IN_MODIFY, DN_MODIFY),
            (IN_CREATE | IN_MOVED_TO, DN_CREATE),
            (IN_DELETE | IN_MOVED_FROM, DN_DELETE),
            (IN_ATTRIB, DN_ATTRIB),
        ];
        self.notify(kinds.iter().filter(|(events, _)| event & events != 0).map(|(_, kind)| kind).sum());
    }

    pub(super) fn notify(&self, kind: u32) {
        let mut told = Vec::new();
        self.notices.borrow_mut().retain(|(holder, mask)| {
            told.extend(holder.upgrade().filter(|_| mask & kind != 0));
            holder.strong_count() > 0 && (mask & kind == 0 || mask & DN_MULTISHOT != 0)
        });
        told.iter().for_each(|holder| holder.send_message());
    }
}

/// Before an open or a truncation: signals the holders of leases in its way, and waits for them to give way.
pub(super) fn break_leases(inode: &Inode, writes: bool, may_wait: bool) -> Result<()> {
    let Some(leases) = inode.extras_if_any().map(|extras| &extras.leases) else { return Ok(()) };
    let kept = if writes { F_UNLCK } else { F_RDLCK };
    loop {
        let (mut told, mut last_ns) = (Vec::new(), None);
        for lease in leases.current().iter_mut().filter(|lease| writes || lease.kind == F_WRLCK) {
            if lease.ending.is_none_or(|(allowed, _)| allowed == F_RDLCK && writes) {
                lease.ending =
                    Some((kept, clock::now() + crate::system::tuned(|it| &it.lease_break_seconds) * SECOND_NS));
                told.extend(lease.holder.upgrade());
            }
            last_ns = last_ns.max(lease.ending.map(|(_, at_ns)| at_ns));
        }
        told.iter().for_each(|holder| holder.send_message());
        let Some(last_ns) = last_ns else { return Ok(()) };
        if !may_wait {
            return Err(Errno::EAGAIN);
        }
        let _subscription = leases.changed.subscribe_current(Events::IN);
        if sched::block(last_ns) == Woken::Interrupted {
            return Err(Errno::ERESTARTSYS);
        }
    }
}

/// `F_GETLEASE`, `F_SETLEASE` and `F_NOTIFY`.
pub fn lease_command(open: &OpenFile, fd: i32, command: u32, argument: u32) -> Result {
    let inode = &Anchor::for_locks(open).inode;
    let (leases, holder) = (&inode.extras().leases, Notifier::of(open));
    let is_own = |other: &Weak<Notifier>| other.as_ptr() == Rc::as_ptr(holder);
    match command {
        F_GETLEASE => {
            let own = |lease: &Lease| is_own(&lease.holder).then(|| lease.ending.map_or(lease.kind, |(kept, _)| kept));
            return Ok(leases.current().iter().find_map(own).unwrap_or(F_UNLCK) as usize);
        }
        F_NOTIFY => {
            inode.directory()?;
            let mut notices = leases.notices.borrow_mut();
            let before: u32 = notices.extract_if(.., |(other, _)| is_own(other)).map(|(_, mask)| mask).sum();
            notices.extend((argument & !DN_MULTISHOT != 0).then(|| (Rc::downgrade(holder), before | argument)));
        }
        // Another member's `open` would not break it.
        _ if inode.volume.is_shared() => {
            return Err(crate::machine::unsupported("F_SETLEASE on a shared volume", Errno::EINVAL));
        }
        _ => {
            let (file, who) = (inode.regular().ok_or(Errno::EINVAL)?, Credentials::effective());
            if who.uid != inode.attributes().uid && !who.can(CAP_LEASE) {
                return Err(Errno::EACCES);
            }
            let mut held = leases.current();
            let is_barred = match argument {
                F_RDLCK => file.writers.get() > 0 || held.iter().any(|it| matches!(it.ending, Some((F_UNLCK, _)))),
                F_WRLCK => file.opens.get() > 1 || held.iter().any(|it| it.ending.is_some()),
                F_UNLCK => !held.iter().any(|lease| is_own(&lease.holder)),
                _ => return Err(Errno::EINVAL),
            };
            if is_barred {
                return Err(Errno::EAGAIN);
            }
            held.retain(|lease| !is_own(&lease.holder));
            held.push(Lease { holder: Rc::downgrade(holder), kind: argument, ending: None });
            leases.changed.notify(Events::IN);
        }
    }
    holder.adopt(fd);
    Ok(0)
}
