//! The agent's messages, each of which takes effect at its own time.

use super::{channel, command, copy, jitter::Jitter, outbox, power, requests};
use crate::{
    entropy, mm, net,
    prelude::*,
    process,
    sched::{self, NEVER, clock},
    time,
    vfs::tree::{add_hard_link, add_stand_in, corrupt, durability},
};
use lockstep_device::{Delay, Delivery, FromGuest, Letter, ToGuest, decode, encode};
use lockstep_platform::turn::{cluster_page, device, slot};

struct Entry {
    at_ns: u64,
    rank: u16,
    is_ack: bool,
    bytes: Vec<u8>,
}

/// In order of time, then of rank, then of coming.
type Queue = RefCell<VecDeque<Entry>>;

struct Inbox {
    /// Encoded `Delivery` values. At one instant they go before packets.
    orders: Queue,
    /// Ranked by sender.
    packets: Queue,
    jitter: RefCell<Jitter>,
    buffer: RefCell<Vec<u8>>,
    is_frozen: Cell<bool>,
    copying: Cell<Option<copy::Copying>>,
}

static INBOX: Global<Inbox> = Global::new(Inbox {
    orders: RefCell::new(VecDeque::new()),
    packets: RefCell::new(VecDeque::new()),
    jitter: RefCell::new(Jitter::EMPTY),
    buffer: RefCell::new(Vec::new()),
    is_frozen: Cell::new(false),
    copying: Cell::new(None),
});

fn insert(queue: &Queue, entry: Entry) {
    let mut queue = queue.borrow_mut();
    let place = queue.partition_point(|other| (other.at_ns, other.rank) <= (entry.at_ns, entry.rank));
    queue.insert(place, entry);
}

fn first_ns(queue: &Queue) -> u64 {
    queue.borrow().front().map_or(NEVER, |entry| entry.at_ns)
}

fn take_due(queue: &Queue) -> Option<Vec<u8>> {
    queue.borrow_mut().pop_front_if(|entry| entry.at_ns <= clock::now()).map(|entry| entry.bytes)
}

#[inline]
fn landing_ns() -> u64 {
    INBOX.jitter.borrow().next_ns()
}

fn note_next() {
    clock::set_next_arrival(next_ns());
}

/// A frozen member hears only the agent.
#[inline]
pub fn is_frozen() -> bool {
    INBOX.is_frozen.get()
}

#[inline]
pub(super) fn next_ns() -> u64 {
    first_ns(&INBOX.orders).min(if is_frozen() { NEVER } else { first_ns(&INBOX.packets).min(landing_ns()) })
}

/// The next message that is not a quiet acknowledgement.
#[inline]
pub(super) fn next_waking_ns() -> u64 {
    let packet_ns = INBOX.packets.borrow().iter().find(|entry| !entry.is_ack).map_or(NEVER, |entry| entry.at_ns);
    first_ns(&INBOX.orders).min(packet_ns).min(if is_frozen() { NEVER } else { landing_ns() })
}

/// Takes a member that has let acknowledgements wait through those that came before it wakes, each at its own time.
#[inline]
pub(super) fn receive_waiting_acks(wake_ns: u64) {
    while first_ns(&INBOX.packets) < wake_ns {
        clock::advance_to(first_ns(&INBOX.packets));
        receive_due_packets();
        net::flush();
    }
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
            ToGuest::Packet { from, bytes } => add_packet(Letter { from, arrival_ns: at_ns, bytes: bytes.to_vec() }),
            message if message.is_timeless() => obey(message),
            _ => {
                let bytes = encoded[..encoded.len() - rest.len()].to_vec();
                insert(&INBOX.orders, Entry { at_ns, rank: 0, is_ack: false, bytes });
            }
        }
    }
    INBOX.buffer.replace(buffer);
    note_next();
}

/// Takes the packets that other members have posted. They were sent after any that [`collect`] finds.
#[inline]
pub(super) fn collect_letters() -> u64 {
    sched::receiving::note_turn_begun();
    cluster_page().post.collect(slot(), |letter| {
        add_packet(letter);
        note_next();
    })
}

fn add_packet(Letter { from, arrival_ns, bytes }: Letter) {
    let is_ack = lockstep_netstack::is_quiet(&bytes, arrival_ns);
    insert(&INBOX.packets, Entry { at_ns: arrival_ns, rank: from, is_ack, bytes });
}

/// Has the kernel do what the agent could order, outside any task, and before the clock moves on.
pub(super) fn order_now(message: ToGuest) {
    let (at_ns, mut bytes) = (clock::now(), Vec::new());
    encode(&Delivery { at_ns, message }, &mut bytes);
    insert(&INBOX.orders, Entry { at_ns, rank: 0, is_ack: false, bytes });
    note_next();
}

/// Returns whether any of them did more than look.
pub(super) fn obey_due_orders() -> bool {
    let mut has_acted = false;
    while let Some(bytes) = take_due(&INBOX.orders) {
        let Delivery { message, .. } = decode(&mut &bytes[..]).expect("it was decoded before");
        let only_looks = matches!(message, ToGuest::DumpCore { .. } | ToGuest::CopyOut { .. });
        if only_looks && has_acted && !is_frozen() {
            // A boot mounts its volumes in a task.
            sched::run_services();
        }
        has_acted |= !only_looks;
        sched::settle();
        sched::off_the_clock(|| obey(message));
    }
    note_next();
    has_acted
}

pub(super) fn receive_due_packets() {
    let next_due = || INBOX.packets.borrow_mut().pop_front_if(|entry| entry.at_ns <= clock::now());
    while let Some(Entry { rank: from, is_ack, bytes, .. }) = next_due() {
        // An acknowledgement that wakes nobody must arrive when the agent says that it does.
        let delay_ns = if is_ack { 0 } else { Jitter::draw_ns(from) };
        cluster_page().window.note_flight(clock::now() + delay_ns);
        INBOX.jitter.borrow_mut().hold(from, clock::now() + delay_ns, bytes);
    }
    let next_landed = || INBOX.jitter.borrow_mut().release(clock::now());
    while let Some(bytes) = next_landed() {
        if power::is_on() {
            sched::receiving::note_packet();
            net::receive(&bytes);
        }
    }
    note_next();
}

/// What waited for a frozen member must not be answered as it goes off.
fn drop_waiting_packets() {
    while take_due(&INBOX.packets).is_some() {}
    INBOX.jitter.replace(Jitter::EMPTY);
    INBOX.is_frozen.set(false);
}

fn obey(message: ToGuest) {
    match message {
        ToGuest::PowerOn(boot) => power::switch_on(*boot),
        ToGuest::PowerOff { lose_unsynced } => {
            drop_waiting_packets();
            power::switch_off(lose_unsynced);
        }
        ToGuest::Halt => {
            drop_waiting_packets();
            power::halt();
        }
        ToGuest::Freeze(is_frozen) => {
            sched::end_slices();
            super::signal_faults::count_time();
            INBOX.is_frozen.set(is_frozen);
            if !is_frozen {
                super::delays::end(Delay::Thaw);
            }
            command::note_freeze(is_frozen);
            crate::time::note_freeze();
            durability::set_frozen(is_frozen);
            crate::vfs::shared::settle_all();
        }
        ToGuest::Crash { relaunch } => {
            if !relaunch && !command::has_anything_running() {
                outbox::send(&FromGuest::Found(Err("no process was running")));
            }
            command::crash(relaunch);
        }
        // Clients' commands have outlived the container's own.
        ToGuest::Start if super::service::starts_anew() && command::has_anything_running() => command::crash(true),
        ToGuest::Start => command::start(),
        ToGuest::Cut { ends, tail } => _ = net::hear_cut(ends, tail),
        ToGuest::Absent { member, is_absent } => net::set_absent(member, is_absent),
        ToGuest::ListTests => super::service::list_tests(),
        ToGuest::RunTest { id, name } => super::service::run_test(id, name.to_owned()),
        ToGuest::RunErrand(errand) => super::errands::run(errand),
        ToGuest::KillErrand { id } => super::errands::kill(id),
        ToGuest::KillTests => super::service::kill_tests(),
        ToGuest::Relayed { volume, from, bytes } => crate::vfs::shared::hear(volume, from, bytes),
        ToGuest::Signal { process, signal, is_expected } => {
            super::signal_faults::send(process, signal.into(), is_expected)
        }
        ToGuest::ShutDown { grace_ns } => super::shutdown::order(grace_ns),
        ToGuest::ChangeDate { step_ns, drift } => time::change_date(step_ns, drift),
        ToGuest::Throttle { percent } => {
            super::signal_faults::count_time();
            sched::throttle(percent);
        }
        ToGuest::DiskFault(fault) => requests::set_fault(fault),
        ToGuest::PathFault { path, fault } => requests::set_path_fault(path, fault),
        ToGuest::LookupFault { fault, now } => net::set_lookup_fault(fault, now),
        ToGuest::Moved(moves) => net::set_moves(moves),
        ToGuest::Reset { port } => outbox::send(&FromGuest::Found(net::reset_connections(port))),
        ToGuest::Wipe => super::power::wipe(),
        ToGuest::Corrupt { path, damage, entropy } => {
            let has_spared = corrupt(path, damage, entropy);
            outbox::send(&FromGuest::Found(has_spared.map(drop)));
            if has_spared == Ok(true) {
                outbox::send(&FromGuest::Found(Err("files of a shared volume")));
            }
        }
        ToGuest::Packet { .. } => unreachable!("packets have a queue of their own"),
        ToGuest::RecallPackets { from_ns } => INBOX.packets.borrow_mut().retain(|entry| entry.at_ns < from_ns),
        ToGuest::FaultAnswered { id, accepted } => requests::answer(id, accepted),
        ToGuest::Branched { entropy, name } => {
            entropy::seed(entropy);
            sched::dice::reseed();
            net::reseed();
            command::end_skew();
            crate::fs::lockstep::note_copied_generators();
            name.into_iter().for_each(power::set_branch);
        }
        ToGuest::DrawKeys(keys) => super::draws::set_keys(keys),
        ToGuest::Recorded(bytes) => sched::add_to_follow(bytes),
        ToGuest::RecordedOnOtherCpu => sched::follow_loosely(),
        ToGuest::Telltales(files) => mm::learn_telltales(files),
        ToGuest::HardLink { is_in_base, path, first } => add_hard_link(is_in_base, path, first),
        ToGuest::StandIn { path, part } => add_stand_in(path, part),
        ToGuest::MeasureAfresh => {
            sched::measure_afresh();
            crate::cgroup::measure_afresh();
        }
        ToGuest::DumpCore { pid } => process::dump_core(pid),
        ToGuest::CopyOut { path } => INBOX.copying.set(copy::copy_out(path, INBOX.copying.take())),
        ToGuest::FromPeer { from, bytes } => channel::relay::receive(from, bytes, obey),
        ToGuest::PeerLost { member } => channel::relay::lose_peer(member),
        ToGuest::Open { channel, to } => channel::open(channel, to),
        ToGuest::Input { channel, bytes } => channel::add_input(channel, bytes),
        ToGuest::InputEnd { channel } => channel::end_input(channel),
        ToGuest::Credit { channel, bytes } => channel::add_credit(channel, bytes),
        ToGuest::Close { channel } => channel::close(channel),
    }
}
