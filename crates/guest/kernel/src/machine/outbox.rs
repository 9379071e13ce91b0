//! Messages on their way to the agent.

use crate::{prelude::*, sched::clock};
use core::panic::PanicInfo;
use lockstep_device::{FromGuest, Yield, encode, layout::MAILBOX_BYTES};
use lockstep_platform::turn::{abandon, device};

/// With this much queued the turn ends, so that the queue stays short.
const HIGH_WATER_BYTES: usize = MAILBOX_BYTES / 4;
const MAX_TEXT_BYTES: usize = 4096;

struct Outbox {
    /// What the next turn's end will carry.
    open: RefCell<Vec<u8>>,
    /// Mailboxes that filled up before it, oldest first.
    full: RefCell<VecDeque<Vec<u8>>>,
    packet_lag_ns: Cell<u64>,
    /// Something left in this turn that is in flight, so the loan is over.
    in_flight: Cell<bool>,
}

static OUTBOX: Global<Outbox> = Global::new(Outbox {
    open: RefCell::new(Vec::new()),
    full: RefCell::new(VecDeque::new()),
    packet_lag_ns: Cell::new(0),
    in_flight: Cell::new(false),
});

pub(super) fn send(message: &FromGuest) {
    let mut open = OUTBOX.open.borrow_mut();
    let start = open.len();
    encode(message, &mut open);
    if open.len() > MAILBOX_BYTES {
        let newest = open.split_off(start);
        OUTBOX.full.borrow_mut().push_back(core::mem::replace(&mut open, newest));
    }
    if open.len() > HIGH_WATER_BYTES {
        clock::request_reschedule();
    }
}

/// Sends a message that someone waits for, so that no warp may pass it and the clock may not run far.
pub(super) fn send_in_flight(message: &FromGuest) {
    send(message);
    OUTBOX.in_flight.set(true);
    clock::lower_limit(clock::recent().saturating_add(OUTBOX.packet_lag_ns.get()));
}

pub(super) fn has_in_flight() -> bool {
    OUTBOX.in_flight.get()
}

pub(super) fn is_empty() -> bool {
    OUTBOX.open.borrow().is_empty() && OUTBOX.full.borrow().is_empty()
}

pub(super) fn is_full() -> bool {
    OUTBOX.open.borrow().len() > HIGH_WATER_BYTES || !OUTBOX.full.borrow().is_empty()
}

pub(super) fn begin_turn(packet_lag_ns: u64) {
    OUTBOX.packet_lag_ns.set(packet_lag_ns);
    OUTBOX.in_flight.set(!OUTBOX.open.borrow().is_empty());
}

/// Fills the device's outbox, and returns whether everything fitted.
pub(super) fn post() -> bool {
    if let Some(oldest) = OUTBOX.full.borrow_mut().pop_front() {
        device().outbox.put(&oldest);
        return false;
    }
    let mut open = OUTBOX.open.borrow_mut();
    if !open.is_empty() {
        device().outbox.put(&open);
        open.clear();
    }
    true
}

/// Sends an IP packet to the member with this index.
pub fn send_packet(to: u16, bytes: &[u8]) {
    send_in_flight(&FromGuest::Packet { to, sent_ns: clock::now(), bytes });
}

pub(super) fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

/// Puts a crash, a full disk or the like in the report.
pub fn notice(text: &str) {
    send(&FromGuest::Notice { at_ns: clock::recent(), text: clipped(text) });
}

/// Counts a call or an option that the kernel lacks, and returns the error to give for it.
pub fn unsupported(call: &str, error: Errno) -> Errno {
    send(&FromGuest::Unsupported { call: clipped(call) });
    error
}

/// Says that the run depends on this path in the host's own system folders.
pub fn base_used(path: &[u8]) {
    send(&FromGuest::BaseUsed { path });
}

/// Sends the next bytes of a process's core file.
pub fn send_core(pid: u32, offset: u64, bytes: &[u8]) {
    send(&FromGuest::Core { pid, offset, bytes });
}

/// Tells the agent how much the kernel's buffers hold.
pub fn report_buffers(bytes: u64) {
    send(&FromGuest::Buffers { bytes });
}

/// Adds a line to the member's trace of system calls.
pub fn trace(line: &str) {
    send(&FromGuest::Trace { at_ns: clock::recent(), line: clipped(line) });
}

/// Tells the agent of a bug in the kernel, and stops.
pub fn panicked(info: &PanicInfo) -> ! {
    let mut bytes = OUTBOX.open.try_borrow_mut().map(|mut open| core::mem::take(&mut *open)).unwrap_or_default();
    if bytes.len() > HIGH_WATER_BYTES {
        bytes.clear();
    }
    encode(&FromGuest::Panic { text: clipped(&info.to_string()) }, &mut bytes);
    device().outbox.put(&bytes);
    bytes.clear();
    encode(&Yield { now_ns: clock::recent(), ..Yield::default() }, &mut bytes);
    device().terms.put(&bytes);
    abandon()
}
