//! The lines by which a fault's moment can be told in another run.

use crate::run::lines;
use itertools::Itertools;
use lockstep_episode::Fault;
use lockstep_record::{Record, signs::Sign};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// A line that is older than this cued nothing.
pub const MAX_DELAY_NS: u64 = 5_000_000_000;
/// A fix may take a line out, so there are others to go by.
const CUES_OF_A_FAULT: usize = 3;
pub const LANDMARKS_OF_A_FAULT: usize = 3;

/// The last lines before a fault, one of each shape. Those of the member that it hit come first.
pub fn cues(fault: &Fault, record: &Record) -> Vec<(u16, Sign)> {
    let recent_ns = fault.at_ns.saturating_sub(MAX_DELAY_NS)..fault.at_ns;
    let all = record.members.iter().flat_map(|own| lines(record, own.index).iter().map(|line| (own.index, line)));
    let mut recent = Vec::from_iter(all.filter(|(_, line)| recent_ns.contains(&line.at_ns)).rev());
    recent.sort_by_key(|(member, line)| (Some(*member) != fault.action.member(), Reverse(line.at_ns)));
    let mut shapes = BTreeSet::new();
    recent.retain(|(_, line)| shapes.insert(line.shape));
    recent.into_iter().take(CUES_OF_A_FAULT).map(|(member, line)| (member, line.clone())).collect()
}

/// A line that is much rarer than all that came between it and a fault. A heartbeat may be nearer, but marks no moment.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Landmark {
    pub member: u16,
    pub line: Sign,
    /// Since the line of its shape before it, unless it is the first since the last fault.
    pub gap_ns: Option<u64>,
}

/// Those since the fault before. The member that it hit has the first say, and the nearest come first.
pub fn landmarks(fault: &Fault, since_ns: u64, record: &Record) -> Vec<Landmark> {
    let all = record.members.iter().flat_map(|member| firsts_and_lasts(member.index, since_ns..fault.at_ns, record));
    let all = all.sorted_by_key(|mark| Reverse(mark.line.at_ns)).collect_vec();
    let mut marks = ever_rarer(all.iter().filter(|mark| Some(mark.member) == fault.action.member()));
    // The very last line is the fault's cue, and needs no second try unless only its being the first tells it from others.
    marks
        .extract_if(..marks.len().min(1), |mark| mark.gap_ns.is_some() && fault.at_ns - mark.line.at_ns <= MAX_DELAY_NS)
        .count();
    let others = ever_rarer(all.iter()).into_iter().rev().filter(|mark| Some(mark.member) != fault.action.member());
    marks.into_iter().interleave(others).take(LANDMARKS_OF_A_FAULT).cloned().collect()
}

/// Of each shape.
fn firsts_and_lasts(member: u16, times_ns: Range<u64>, record: &Record) -> Vec<Landmark> {
    let (mut firsts, mut lasts) = (Vec::new(), BTreeMap::<u32, Landmark>::new());
    for line in lines(record, member).iter().filter(|line| times_ns.contains(&line.at_ns)) {
        let gap_ns = lasts.get(&line.shape).map(|last| line.at_ns.saturating_sub(last.line.at_ns));
        let last = lasts.insert(line.shape, Landmark { member, line: line.clone(), gap_ns });
        firsts.extend(last.filter(|last| last.gap_ns.is_none()));
    }
    firsts.into_iter().chain(lasts.into_values()).collect()
}

fn ever_rarer<'a>(marks: impl Iterator<Item = &'a Landmark>) -> Vec<&'a Landmark> {
    let (mut rarer, rarity) = (Vec::new(), |mark: &Landmark| mark.gap_ns.unwrap_or(u64::MAX));
    for mark in marks {
        if rarer.last().is_none_or(|last: &&Landmark| rarity(mark) / 2 > rarity(last)) {
            rarer.push(mark);
        }
    }
    rarer
}
