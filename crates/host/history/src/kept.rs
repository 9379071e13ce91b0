//! The lines of a history as a run keeps them: as their driver wrote them, with its member and the cluster time added.

use crate::{Faults, Judgement, Reader, Settings};
use itertools::Itertools;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

const TIME: &[u8] = br#","time":"#;
/// What the reader gets at a time.
const BATCH_BYTES: usize = 4 << 20;

/// The object must have a field. Where it has one of these already, the later counts.
pub fn stamped(object: &[u8], member: &str, at_ns: u64) -> Vec<u8> {
    let member = format!(r#","member":{}"#, serde_json::Value::from(member));
    [object.strip_suffix(b"}").unwrap_or(object), member.as_bytes(), TIME, format!("{at_ns}}}").as_bytes()].concat()
}

pub fn time_of(line: &[u8]) -> Option<u64> {
    let start = memchr::memmem::rfind(line, TIME)? + TIME.len();
    str::from_utf8(&line[start..]).ok()?.trim_end().strip_suffix('}')?.parse().ok()
}

/// Each with its end.
pub fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|byte| *byte == b'\n')
}

/// Judges what several members have recorded until a time. Histories of one name are joined, if several members have it.
pub fn judge(members: &[&[u8]], until_ns: u64, settings: Settings, faults: Faults) -> Vec<Judgement> {
    #[derive(Deserialize)]
    struct Named {
        lockstep_history: String,
    }
    let (mut reader, mut users) = (Reader::new(settings), BTreeMap::<String, BTreeSet<usize>>::new());
    for (member, text) in members.iter().enumerate().filter(|_| members.len() > 1) {
        let opens = lines(text).filter(|line| memchr::memmem::find(line, br#""open""#).is_some());
        for named in opens.filter_map(|line| serde_json::from_slice::<Named>(line).ok()) {
            users.entry(named.lockstep_history).or_default().insert(member);
        }
    }
    users.iter().filter(|(_, members)| members.len() > 1).for_each(|(name, _)| reader.join(name));
    let timed = members.iter().enumerate().map(|(member, text)| {
        lines(text).map(move |line| (time_of(line).unwrap_or(0), member, line)).filter(|(at_ns, ..)| *at_ns <= until_ns)
    });
    let mut batch = Vec::new();
    for (.., line) in timed.kmerge_by(|one, other| (one.0, one.1) < (other.0, other.1)) {
        batch.extend_from_slice(line);
        if batch.len() > BATCH_BYTES {
            reader.read(&batch);
            batch.clear();
        }
    }
    reader.read(&batch);
    reader.judge(faults)
}
