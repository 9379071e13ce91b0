//! Messages on their way to the agent.

use crate::{
    prelude::*,
    sched::{self, clock},
};
use core::panic::PanicInfo;
use lockstep_device::{
    BASE_LATENCY_NS, ClusterPage, FromGuest, Look, Route, Yield, encode,
    layout::{MAILBOX_BYTES, MAX_CHUNK_BYTES},
};
use lockstep_platform::{
    base::{BaseFile, Layer},
    turn::{abandon, cluster_page, device, slot},
};

/// With this much queued the turn ends, so that the queue stays short.
const HIGH_WATER_BYTES: usize = MAILBOX_BYTES / 4;
const MAX_TEXT_BYTES: usize = 4096;

struct Outbox {
    /// What the next turn's end will carry.
    open: RefCell<Vec<u8>>,
    /// Mailboxes that filled up before it, oldest first.
    full: RefCell<VecDeque<Vec<u8>>>,
}

static OUTBOX: Global<Outbox> =
    Global::new(Outbox { open: RefCell::new(Vec::new()), full: RefCell::new(VecDeque::new()) });

pub fn send(message: &FromGuest) {
    let mut open = OUTBOX.open.borrow_mut();
    let start = open.len();
    encode(message, &mut open);
    if open.len() + device().outbox.len() > HIGH_WATER_BYTES {
        end_turn_now();
    }
    if open.len() > MAILBOX_BYTES {
        let newest = open.split_off(start);
        OUTBOX.full.borrow_mut().push_back(core::mem::replace(&mut open, newest));
    }
}

/// Sends a message that takes effect elsewhere.
pub(super) fn send_in_flight(message: &FromGuest) {
    super::coverage::send_log();
    send(message);
    note_in_flight();
}

/// No warp may pass what has just begun, and the agent must hear of it before one lookahead has passed.
pub(super) fn note_in_flight() {
    let _held = cluster_page().hold();
    cluster_page().window.note_sent(slot(), clock::now());
    keep_to_horizon();
}

fn keep_to_horizon() {
    clock::set_limit(clock::limit_ns().min(cluster_page().window.horizon_ns(slot())));
}

/// Adds to the device's outbox, and returns whether everything fitted.
#[inline]
pub(super) fn post() -> bool {
    super::coverage::send_log();
    sched::take_measurements().chunks(MAX_CHUNK_BYTES).for_each(|bytes| send(&FromGuest::Measured(bytes)));
    let (mut full, mut open) = (OUTBOX.full.borrow_mut(), OUTBOX.open.borrow_mut());
    while full.pop_front_if(|oldest| device().outbox.append(oldest)).is_some() {}
    if full.is_empty() && !open.is_empty() && device().outbox.append(&open) {
        open.clear();
    }
    full.is_empty() && open.is_empty()
}

/// Says why no replay could repeat this run.
pub fn not_replayable(why: &str) {
    send(&FromGuest::NotReplayable { at_ns: clock::now(), why: clipped(why) });
}

/// Says why a replay is no longer its recorded run, and ends the turn, so that the agent can stop it at once.
pub fn astray(why: &str) {
    send(&FromGuest::Astray { why: clipped(why) });
    end_turn_now();
}

fn end_turn_now() {
    cluster_page().window.close();
    clock::set_limit(clock::limit_ns().min(clock::now()));
}

/// Sends an IP packet to the member with this index.
pub fn send_packet(to: u16, bytes: &[u8]) {
    let (ClusterPage { window, post, .. }, sent_ns) = (cluster_page(), clock::now());
    let (from, mut letter) = (super::boot().index, None);
    let held = cluster_page().hold();
    match post.route(from, to) {
        (Route::Post { latency_ns }, to_slot) => {
            let arrival_ns = sent_ns + latency_ns;
            let is_noted = window.note_way(sent_ns, arrival_ns);
            if is_noted && window.hears(to_slot) {
                letter = post.send(from, to_slot, sent_ns..arrival_ns, bytes);
            }
            if letter.is_some() {
                window.note_posted(slot(), to_slot, arrival_ns, lockstep_netstack::is_quiet(bytes, arrival_ns));
            } else if !is_noted || window.hears(to_slot) {
                post.close();
                window.note_sent(slot(), sent_ns);
            }
        }
        (route, _) => {
            window.note_way(sent_ns, sent_ns + BASE_LATENCY_NS);
            if route == Route::Agent {
                window.note_sent(slot(), sent_ns);
            }
        }
    }
    drop(held);
    keep_to_horizon();
    send(&FromGuest::Packet { to, sent_ns, letter, bytes });
}

/// Sends a message to every member that shares a volume, and to this one too.
pub fn relay(volume: u32, bytes: &[u8]) {
    send_in_flight(&FromGuest::Relay { at_ns: clock::now(), volume, bytes });
}

pub(super) fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

/// Puts a crash, a full disk or the like in the report.
pub fn notice(text: &str) {
    send(&FromGuest::Notice { at_ns: clock::now(), text: clipped(text) });
}

/// Says that the member may no longer do as it would on Linux, so that the run can neither pass nor fail from then on.
pub fn give_up_verdict(why: &str) {
    send(&FromGuest::Unjudged { at_ns: clock::now(), why: clipped(why) });
}

/// Counts a call or an option that the kernel lacks, and returns the error to give for it.
pub fn unsupported(call: &str, error: Errno) -> Errno {
    if !is_expected(call) {
        send(&FromGuest::Unsupported { call: clipped(call), process: &running_name() });
    }
    error
}

/// Says that the running process looked for a file of `/proc` or `/sys` in vain.
pub fn missing_file(path: &str) {
    if !is_expected(path) {
        send(&FromGuest::MissingFile { at_ns: clock::now(), path: clipped(path), process: &running_name() });
    }
}

fn is_expected(gap: &str) -> bool {
    let program = crate::process::try_current().and_then(|thread| thread.process.program());
    program.is_some_and(|program| program.expected_gaps.has(gap))
}

fn running_name() -> String {
    let leader = crate::process::try_current().and_then(|thread| thread.process.leader());
    leader.map_or_else(|| "the kernel".into(), |leader| String::from_utf8_lossy(&leader.name()).into())
}

/// Lets the agent see to it that any later change of this file shows, before the next call can read it.
pub fn base_opened(path: &[u8]) {
    send(&FromGuest::BaseOpened { path });
    end_turn_now();
}

/// Says that the run depends on this path in the host's own system folders.
pub fn base_used(path: &[u8]) {
    send(&FromGuest::BaseUsed { path });
}

/// Says what the kernel found at this path there.
pub fn base_seen(path: &[u8], look: Option<Look>, inode: u64) {
    send(&FromGuest::BaseSeen { look, inode, path });
}

/// Says that a program has looked in vain for this path there, though the kernel did not.
pub fn base_missed(path: &[u8]) {
    send(&FromGuest::BaseMissed { path });
}

/// Says which telltales the kernel found in a file, and ends the turn, so that the agent can spare others the search.
pub fn scanned(file: &BaseFile, found: lockstep_elf::telltale::Findings) {
    let (is_in_base, path) = (file.layer == Layer::Base, file.path.to_bytes());
    send(&FromGuest::Scanned { file: file.identity.get(), found, is_in_base, path });
    end_turn_now();
}

/// Sends the next bytes of a process's core file.
pub fn send_core(pid: u32, offset: u64, bytes: &[u8]) {
    send(&FromGuest::Core { pid, offset, bytes });
}

/// Adds a line to the member's trace of system calls.
pub fn trace(line: &str) {
    send(&FromGuest::Trace { at_ns: clock::now(), line: clipped(line) });
}

/// Tells the agent of a bug in the kernel, and stops.
pub fn panicked(info: &PanicInfo) -> ! {
    let mut bytes = OUTBOX.open.try_borrow_mut().map(|mut open| core::mem::take(&mut *open)).unwrap_or_default();
    let mut last_words = Vec::new();
    encode(&FromGuest::Panic { text: clipped(&info.to_string()) }, &mut last_words);
    bytes.extend(&last_words);
    if !device().outbox.append(&bytes) {
        device().outbox.put(&last_words);
    }
    device().status.put(Yield { now_ns: clock::now(), ..Yield::default() }.as_bytes());
    abandon()
}
