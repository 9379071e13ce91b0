//! The agent's messages, each of which takes effect at its own time.

use super::{channel, command, power, requests};
use crate::{
    entropy, mm, net,
    prelude::*,
    process,
    sched::{self, NEVER, clock},
    time,
    vfs::tree::durability,
};
use lockstep_device::{Delivery, ToGuest, decode};
use lockstep_platform::turn::device;

/// In order of time, then of rank, then of coming.
type Queue = RefCell<VecDeque<(u64, u16, Vec<u8>)>>;

struct Inbox {
    /// Encoded `Delivery` values. At one instant they go before packets.
    orders: Queue,
    /// Ranked by sender.
    packets: Queue,
    buffer: RefCell<Vec<u8>>,
    is_frozen: Cell<bool>,
}

static INBOX: Global<Inbox> = Global::new(Inbox {
    orders: RefCell::new(VecDeque::new()),
    packets: RefCell::new(VecDeque::new()),
    buffer: RefCell::new(Vec::new()),
    is_frozen: Cell::new(false),
});

fn insert(queue: &Queue, at_ns: u64, rank: u16, bytes: &[u8]) {
    let mut queue = queue.borrow_mut();
    let place = queue.partition_point(|(other_ns, other_rank, _)| (*other_ns, *other_rank) <= (at_ns, rank));
    queue.insert(place, (at_ns, rank, bytes.to_vec()));
}

fn first_ns(queue: &Queue) -> u64 {
    queue.borrow().front().map_or(NEVER, |(at_ns, ..)| *at_ns)
}

fn take_due(queue: &Queue) -> Option<Vec<u8>> {
    queue.borrow_mut().pop_front_if(|(at_ns, ..)| *at_ns <= clock::now()).map(|(.., bytes)| bytes)
}

fn note_next() {
    clock::set_next_arrival(next_ns());
}

/// A frozen member hears only the agent.
#[inline]
pub(super) fn is_frozen() -> bool {
    INBOX.is_frozen.get()
}

#[inline]
pub(super) fn next_ns() -> u64 {
    first_ns(&INBOX.orders).min(if is_frozen() { NEVER } else { first_ns(&INBOX.packets) })
}

/// Empties the device's inbox.
#[inline]
pub(super) fn collect() {
    if device().inbox.is_empty() {
        return;
    }
    let mut buffer = INBOX.buffer.take();
    device().inbox.take(&mut buffer).expect("the agent's messages fit");
    let mut rest = &buffer[..];
    while !rest.is_empty() {
        let encoded = rest;
        let Delivery { at_ns, message } = decode(&mut rest).expect("the agent's messages are well formed");
        match message {
            ToGuest::Packet { from, bytes } => insert(&INBOX.packets, at_ns, from, bytes),
            message if message.is_timeless() => obey(message),
            message => {
                if message == ToGuest::OutOfMemory {
                    sched::hurry(true);
                }
                insert(&INBOX.orders, at_ns, 0, &encoded[..encoded.len() - rest.len()]);
            }
        }
    }
    INBOX.buffer.replace(buffer);
    note_next();
}

pub(super) fn obey_due_orders() {
    while let Some(bytes) = take_due(&INBOX.orders) {
        obey(decode::<Delivery>(&mut &bytes[..]).expect("it was decoded before").message);
    }
    note_next();
}

pub(super) fn receive_due_packets() {
    while let Some(bytes) = take_due(&INBOX.packets) {
        if power::is_on() {
            net::receive(&bytes);
        }
    }
    note_next();
}

fn obey(message: ToGuest) {
    match message {
        ToGuest::PowerOn(boot) => power::switch_on(*boot),
        ToGuest::PowerOff { lose_unsynced } => {
            // What waited for a frozen member must not be answered now.
            while take_due(&INBOX.packets).is_some() {}
            INBOX.is_frozen.set(false);
            power::switch_off(lose_unsynced);
        }
        ToGuest::Freeze(is_frozen) => {
            sched::end_slice();
            INBOX.is_frozen.set(is_frozen);
        }
        ToGuest::Crash { relaunch } => command::crash(relaunch),
        ToGuest::StepDate { ahead_ns } => time::step_date(ahead_ns),
        ToGuest::Throttle { percent } => sched::throttle(percent),
        ToGuest::SlowDisk { flush_ns } => requests::set_flush_ns(flush_ns),
        ToGuest::DiskFault { full, fail_ppm } => durability::set_fault(full, fail_ppm),
        ToGuest::Packet { .. } => unreachable!("packets have a queue of their own"),
        ToGuest::FaultAnswered { id, accepted } => requests::answer(id, accepted),
        ToGuest::Forked => mm::remap_shared(),
        ToGuest::Branched { entropy, name } => {
            entropy::seed(entropy);
            name.into_iter().for_each(power::set_branch);
        }
        ToGuest::Recorded(bytes) => sched::add_to_follow(bytes),
        ToGuest::MeasureAfresh => sched::measure_afresh(),
        ToGuest::OutOfMemory => {
            sched::hurry(false);
            process::kill_largest();
        }
        ToGuest::DumpCore { pid } => process::dump_core(pid),
        ToGuest::Open { channel, to } => channel::open(channel, to),
        ToGuest::Input { channel, bytes } => channel::add_input(channel, bytes),
        ToGuest::InputEnd { channel } => channel::end_input(channel),
        ToGuest::Credit { channel, bytes } => channel::add_credit(channel, bytes),
        ToGuest::Close { channel } => channel::close(channel),
    }
}
