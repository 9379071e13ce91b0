//! Checks what a guest says, and keeps what goes in the record within bounds. It does no I/O.

use lockstep_device::{
    FromGuest, decode,
    layout::{MAX_CHUNK_BYTES, MAX_FAULT_BYTES, MAX_PACKET_BYTES, MAX_RELAY_BYTES, MAX_RESULT_PATH_BYTES},
    service::{CUT_TAIL_BYTES, MAX_ERRAND_BYTES, News},
};
use lockstep_record::{MemberRecord, MissingFile};
use std::{collections::BTreeMap, ops::RangeInclusive};

const MAX_TEXT_BYTES: usize = 4096;
/// Past this many names of calls or threads, the rest are counted together.
const MAX_NAMES: usize = 200;
const MAX_CALLERS: usize = 8;
const MAX_MISSING_FILES: usize = 64;
const OTHER_NAMES: &str = "(others)";

/// Takes the next message off an outbox, unless no honest kernel would have sent it.
///
/// Stamps are moved into `turn_ns`.
pub fn next_message<'a>(outbox: &mut &'a [u8], turn_ns: &RangeInclusive<u64>) -> Option<FromGuest<'a>> {
    let mut message = decode(outbox).ok()?;
    let (length, most) = match message {
        FromGuest::Packet { bytes, .. } => (bytes.len(), MAX_PACKET_BYTES),
        FromGuest::Output { bytes, .. } | FromGuest::Line { bytes, .. } | FromGuest::ChannelOutput { bytes, .. } => {
            (bytes.len(), MAX_CHUNK_BYTES)
        }
        FromGuest::Relay { bytes, .. } => (bytes.len(), MAX_RELAY_BYTES),
        FromGuest::News { news: News::Tests(ref names), .. } => {
            (names.iter().map(|it| it.len() + 1).sum(), MAX_CHUNK_BYTES)
        }
        FromGuest::News { news: News::Resumed(ref name), .. } => (name.len(), MAX_TEXT_BYTES),
        FromGuest::News { news: News::Cut { ref tail, .. }, .. } => (tail.len(), CUT_TAIL_BYTES),
        FromGuest::News { news: News::ErrandEnded { ref output, .. }, .. } => (output.len(), MAX_ERRAND_BYTES),
        FromGuest::News { news: News::Role { .. }, .. } => return None,
        FromGuest::Fault { line, .. } => (line.len(), MAX_FAULT_BYTES),
        FromGuest::ForPeer { bytes, .. } => (bytes.len(), MAX_FAULT_BYTES),
        FromGuest::ChannelFile { path, .. } => (path.len(), MAX_RESULT_PATH_BYTES),
        FromGuest::Notice { text, .. }
        | FromGuest::NotReplayable { why: text, .. }
        | FromGuest::Astray { why: text }
        | FromGuest::Unjudged { why: text, .. }
        | FromGuest::Module { name: text, .. }
        | FromGuest::Trace { line: text, .. }
        | FromGuest::Closed { result: Err(text), .. }
        | FromGuest::Found(Err(text))
        | FromGuest::Panic { text } => (text.len(), MAX_TEXT_BYTES),
        FromGuest::Unsupported { call: text, process }
        | FromGuest::MissingFile { path: text, process, .. }
        | FromGuest::Wakeups { owner: text, process, .. } => (text.len().max(process.len()), MAX_TEXT_BYTES),
        FromGuest::Scanned { ref found, .. } => (found.count(), lockstep_elf::telltale::MOST),
        _ => (0, 0),
    };
    if let FromGuest::Packet { sent_ns: at_ns, .. }
    | FromGuest::Output { at_ns, .. }
    | FromGuest::Line { at_ns, .. }
    | FromGuest::MissingFile { at_ns, .. }
    | FromGuest::Notice { at_ns, .. }
    | FromGuest::Fault { at_ns, .. }
    | FromGuest::ForPeer { at_ns, .. }
    | FromGuest::Unjudged { at_ns, .. }
    | FromGuest::FaultBegun { at_ns }
    | FromGuest::DiskUsed { at_ns, .. }
    | FromGuest::Stopped { at_ns }
    | FromGuest::Awaited { at_ns, .. }
    | FromGuest::News { at_ns, .. }
    | FromGuest::Relay { at_ns, .. }
    | FromGuest::Exited { at_ns, .. }
    | FromGuest::WentOff { at_ns, .. }
    | FromGuest::Assertions { at_ns, .. }
    | FromGuest::AsserterEnded { at_ns, .. }
    | FromGuest::Trace { at_ns, .. } = &mut message
    {
        *at_ns = (*at_ns).min(*turn_ns.end()).max(*turn_ns.start());
    }
    (length <= most).then_some(message)
}

/// The entry for a name that a guest chose.
pub fn entry<'a, T: Default>(counts: &'a mut BTreeMap<String, T>, name: &str) -> &'a mut T {
    let name = if counts.len() < MAX_NAMES || counts.contains_key(name) { name } else { OTHER_NAMES };
    counts.entry(name.to_owned()).or_default()
}

pub fn count_unsupported(record: &mut MemberRecord, call: &str, process: &str) {
    *entry(&mut record.unsupported, call) += 1;
    let callers = entry(&mut record.unsupported_by, call);
    if callers.len() < MAX_CALLERS && !callers.iter().any(|caller| caller == process) {
        callers.push(process.to_owned());
    }
}

/// Keeps only the latest look for each file, so that a program that polls for one crowds out no other.
pub fn note_missing(record: &mut MemberRecord, file: MissingFile) {
    record.missing_files.retain(|other| (&other.path, &other.process) != (&file.path, &file.process));
    record.missing_files.push(file);
    record.missing_files.drain(..record.missing_files.len().saturating_sub(MAX_MISSING_FILES));
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_device::{Stream, encode};
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_scribbled_outbox_gives_only_bounded_messages_from_this_turn(
            stamp_ns: u64,
            length in 0..2 * MAX_PACKET_BYTES,
            scribbles in proptest::collection::vec((0..40usize, any::<u8>()), 0..4),
        ) {
            let (payload, mut outbox) = (vec![b'x'; length], Vec::new());
            encode(&FromGuest::Output { stream: Stream::Stdout, at_ns: stamp_ns, bytes: b"hello" }, &mut outbox);
            encode(&FromGuest::Notice { at_ns: stamp_ns, text: "crashed" }, &mut outbox);
            encode(&FromGuest::Packet { to: 1, sent_ns: stamp_ns, letter: None, bytes: &payload }, &mut outbox);
            let size = outbox.len();
            scribbles.iter().for_each(|(at, byte)| outbox[at % size] = *byte);
            let (mut rest, mut accepted) = (&outbox[..], 0);
            while let Some(message) = next_message(&mut rest, &(10..=20)) {
                accepted += 1;
                if let FromGuest::Packet { sent_ns: at_ns, bytes, .. } | FromGuest::Output { at_ns, bytes, .. } = message {
                    assert!((10..=20).contains(&at_ns) && bytes.len() <= MAX_PACKET_BYTES);
                }
            }
            assert!(!scribbles.is_empty() || accepted == 2 + usize::from(length <= MAX_PACKET_BYTES));
        }
    }

    #[test]
    fn endless_names_take_bounded_room_and_lose_no_count() {
        let mut record = lockstep_record::MemberRecord::default();
        for nth in 0..1000 {
            *entry(&mut record.unsupported, &nth.to_string()) += 1;
        }
        assert_eq!(record.unsupported.len(), MAX_NAMES + 1);
        assert_eq!(record.unsupported.values().sum::<u64>(), 1000);
    }
}
