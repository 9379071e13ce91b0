//! Signal-driven I/O: `O_ASYNC` and the `fcntl`s that say whom to signal.

use crate::{
    file::OpenFile,
    prelude::*,
    process,
    sched::{Events, Subscription, Watcher},
    signal::{self, Info, LAST_SIGNAL},
};
use linux_raw_sys::general::{
    F_GETOWN, F_GETOWN_EX, F_GETSIG, F_OWNER_PGRP, F_OWNER_PID, F_OWNER_TID, F_SETOWN, F_SETOWN_EX, FASYNC, POLL_ERR,
    POLL_HUP, POLL_IN, POLL_MSG, POLL_OUT, POLLMSG, SIGIO,
};

/// Signals a file's owner of its events.
#[derive(Default)]
pub struct Notifier {
    /// Linux's `f_owner_ex`: an `F_OWNER_*` kind and an id, which is zero for nobody.
    owner: Cell<[u32; 2]>,
    /// Zero stands for a `SIGIO` that does not say which descriptor it is about.
    signal: Cell<u32>,
    fd: Cell<i32>,
    subscription: Cell<Option<Subscription>>,
}

impl Watcher for Notifier {
    fn notify(self: Rc<Self>, events: Events) {
        let codes = [(Events::IN, POLL_IN), (Events::OUT, POLL_OUT), (Events::HUP, POLL_HUP)];
        let code = codes.iter().find(|(event, _)| events.intersects(*event)).map_or(POLL_ERR, |&(_, code)| code);
        self.send(code, events.bits());
    }
}

impl Notifier {
    pub fn of(open: &OpenFile) -> &Rc<Self> {
        open.notifier.get_or_init(Rc::default)
    }

    /// Has the signals name this descriptor, and go to the running process unless they have an owner.
    pub fn adopt(&self, fd: i32) {
        self.fd.set(fd);
        if let [_, 0] = self.owner.get() {
            self.owner.set([F_OWNER_PID, process::current().process.pid]);
        }
    }

    /// Tells of a broken lease, or of a change in a folder.
    pub fn send_message(&self) {
        self.send(POLL_MSG, Events::IN.bits() | POLLMSG);
    }

    fn send(&self, code: u32, band: u32) {
        let mut info = Info::of_kernel(SIGIO);
        if self.signal.get() != 0 {
            (info.signal, info.code) = (self.signal.get(), code as i32);
            (info.origin, info.value) = ([band, 0], self.fd.get() as u64);
        }
        let (processes, thread) = match self.owner.get() {
            [_, 0] => return,
            [F_OWNER_PGRP, group] => (process::in_group(group), None),
            [F_OWNER_PID, pid] => (process::find(pid).into_iter().collect(), None),
            [_, tid] => match process::find_thread(tid) {
                Some(thread) => (vec![thread.process.clone()], Some(thread)),
                None => return,
            },
        };
        // A `signalfd` announces the signal that is sent here, which must not send another.
        static SENDING: Global<Cell<bool>> = Global::new(Cell::new(false));
        if SENDING.replace(true) {
            return;
        }
        for process in processes {
            if signal::send(&process, thread.as_deref(), info).is_err() {
                signal::send_from_kernel(&process, SIGIO);
            }
        }
        SENDING.set(false);
    }
}

/// Starts or stops the signals, after `O_ASYNC` was changed through `fd`.
pub(super) fn flag_changed(open: &OpenFile, fd: i32) {
    let notifier = Notifier::of(open);
    let queue = open.file.wait_queue().filter(|_| open.has_flag(FASYNC));
    let watcher = Rc::<Notifier>::downgrade(notifier);
    notifier.fd.set(fd);
    notifier.subscription.set(queue.map(|queue| queue.subscribe(Events::IN | Events::OUT, watcher)));
}

fn set_owner(notifier: &Notifier, [kind, number]: [u32; 2]) -> Result {
    let owner = [kind, process::current().process.resolve(number).id()];
    let exists = match owner {
        [F_OWNER_TID | F_OWNER_PID | F_OWNER_PGRP, 0] => number == 0,
        [F_OWNER_TID | F_OWNER_PID, id] => process::find_thread(id).is_some() || process::find(id).is_some(),
        [F_OWNER_PGRP, group] => !process::in_group(group).is_empty(),
        _ => return Err(Errno::EINVAL),
    };
    exists.then(|| notifier.owner.set(owner)).map(|()| 0).ok_or(Errno::ESRCH)
}

/// Serves the `fcntl`s that get and set the owner and the signal.
pub(super) fn command(open: &OpenFile, command: u32, argument: usize) -> Result {
    let (notifier, number) = (Notifier::of(open), argument as i32);
    let [kind, id] = notifier.owner.get();
    match (command, [kind, process::current().process.number_of(id)]) {
        (F_GETOWN, [F_OWNER_PGRP, group]) => Ok((group as usize).wrapping_neg()),
        (F_GETOWN, [_, id]) => Ok(id as usize),
        (F_SETOWN, _) => {
            set_owner(notifier, [if number < 0 { F_OWNER_PGRP } else { F_OWNER_PID }, number.unsigned_abs()])
        }
        (F_GETOWN_EX, owner) => Ptr::new(argument).write(&owner).map(|()| 0),
        (F_SETOWN_EX, _) => set_owner(notifier, Ptr::new(argument).read()?),
        (F_GETSIG, _) => Ok(notifier.signal.get() as usize),
        _ if number as u32 > LAST_SIGNAL => Err(Errno::EINVAL),
        _ => {
            notifier.signal.set(number as u32);
            Ok(0)
        }
    }
}
