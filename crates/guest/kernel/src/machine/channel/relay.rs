//! Carries channels' messages between members. One batch is on its way at a time, which keeps them in order.

use super::{
    super::{outbox, power, requests},
    CHANNELS, remote,
};
use crate::{
    prelude::*,
    sched::{self, Events, TaskKind, WaitQueue, clock},
};
use core::cell::LazyCell;
use lockstep_device::{FromGuest, Relayed, ToGuest, decode, encode, layout::MAX_FAULT_BYTES};

/// The number of a member's channel has this bit, and then that member's index.
const OF_A_MEMBER: u64 = 1 << 63;
const INDEX_SHIFT: u32 = 47;

/// A receiver, and encoded messages for it.
type Batch = (u16, Vec<u8>);

static OUTGOING: Global<RefCell<VecDeque<Batch>>> = Global::new(RefCell::new(VecDeque::new()));
static IS_SENDING: Global<Cell<bool>> = Global::new(Cell::new(false));
static DEPARTURES: Global<LazyCell<WaitQueue>> = Global::new(LazyCell::new(WaitQueue::default));

pub(super) fn new_channel() -> u64 {
    static COUNT: Global<Cell<u64>> = Global::new(Cell::new(0));
    OF_A_MEMBER | u64::from(power::boot().index) << INDEX_SHIFT | COUNT.replace(COUNT.get() + 1)
}

pub(super) fn caller_of(channel: u64) -> Option<u16> {
    (channel & OF_A_MEMBER != 0).then_some((channel >> INDEX_SHIFT) as u16)
}

pub(super) fn send(to: u16, message: &Relayed) {
    if !power::is_on() {
        return;
    }
    let (mut bytes, mut outgoing) = (Vec::new(), OUTGOING.borrow_mut());
    encode(message, &mut bytes);
    match outgoing.iter_mut().rfind(|(its, _)| *its == to) {
        Some((_, batch)) if batch.len() + bytes.len() <= MAX_FAULT_BYTES => batch.extend(bytes),
        _ => outgoing.push_back((to, bytes)),
    }
    if !IS_SENDING.replace(true) {
        sched::spawn(TaskKind::Service, send_all);
    }
}

/// Waits until the end of each command that another member runs here is on its way.
pub fn await_all_sent(deadline_ns: u64) {
    let is_owed = || !OUTGOING.borrow().is_empty() || CHANNELS.borrow().keys().any(|id| caller_of(*id).is_some());
    let _ = DEPARTURES.retry(Events::OUT, deadline_ns, || if is_owed() { Err(Errno::EAGAIN) } else { Ok(()) });
}

fn send_all() {
    let next = || OUTGOING.borrow_mut().pop_front();
    while let Some((to, bytes)) = next() {
        let ask = |id| outbox::send_in_flight(&FromGuest::ForPeer { id, at_ns: clock::now(), to, bytes: &bytes });
        DEPARTURES.notify(Events::OUT);
        // Only a power-off fails it, and that leaves no other batch.
        let _ = requests::await_agent(ask);
    }
    IS_SENDING.set(false);
}

pub fn receive(from: u16, mut batch: &[u8], obey: fn(ToGuest)) {
    while let Ok(message) = decode(&mut batch) {
        match message {
            Relayed::FromCaller(
                order @ (ToGuest::Open { channel, .. }
                | ToGuest::Input { channel, .. }
                | ToGuest::InputEnd { channel }
                | ToGuest::Credit { channel, .. }
                | ToGuest::Close { channel }),
            ) if caller_of(channel) == Some(from) => obey(order),
            Relayed::FromCaller(_) => {}
            Relayed::ToCaller(news) => remote::hear(news),
        }
    }
}

pub fn lose_peer(member: u16) {
    let its = Vec::from_iter(CHANNELS.borrow().keys().copied().filter(|id| caller_of(*id) == Some(member)));
    its.into_iter().for_each(super::close);
    remote::lose_peer(member);
    OUTGOING.borrow_mut().retain(|(to, _)| *to != member);
    DEPARTURES.notify(Events::OUT);
}

pub(super) fn power_off() {
    OUTGOING.take();
    DEPARTURES.notify(Events::OUT);
}
