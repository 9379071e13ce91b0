//! Keeping faults on their cues.
//!
//! A fault that is not needed may still delay all that follows, so that without it the other faults miss their moments.
//! A fault's *cue* is the line that came just before it. When a try shows that a cue has moved, the faults move with it.

use lockstep_episode::Span;
use lockstep_record::{Record, signs::Sign};
use serde::{Deserialize, Serialize};

/// A line that is older than this cued nothing.
const MAX_DELAY_NS: u64 = 2_000_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cue {
    member: u16,
    shape: u32,
    delay_ns: u64,
}

fn lines(record: &Record, member: u16) -> &[Sign] {
    let member = record.members.get(usize::from(member));
    member.and_then(|member| member.signs.as_ref()).map_or(&[], |signs| &signs.lines)
}

impl Cue {
    /// The last line of the member that a fault hit, or else the last of any.
    pub fn of(span: &Span, record: &Record) -> Option<Self> {
        let before = |member| Self::before(span.start.at_ns, member, record);
        let of_anyone =
            || record.members.iter().filter_map(|member| before(member.index)).min_by_key(|cue| cue.delay_ns);
        span.start.action.member().and_then(before).or_else(of_anyone)
    }

    fn before(at_ns: u64, member: u16, record: &Record) -> Option<Self> {
        let line = lines(record, member).iter().rfind(|line| line.at_ns < at_ns)?;
        Some(Self { member, shape: line.shape, delay_ns: at_ns - line.at_ns })
            .filter(|cue| cue.delay_ns <= MAX_DELAY_NS)
    }
}

/// Finds the first fault that missed its cue in a run, and moves it and all later ones to where that line came nearest.
///
/// It forgets the cues up to that one, so that doing this again and again ends.
pub fn follow(spans: &mut [Span], cues: &mut [Option<Cue>], record: &Record) -> Option<()> {
    let (missed, cue) = spans.iter().zip(cues.iter()).enumerate().find_map(|(nth, (span, &cue))| {
        let seen = Cue::before(span.start.at_ns, cue?.member, record);
        seen.is_none_or(|seen| Some(seen.shape) != cue.map(|cue| cue.shape)).then_some((nth, cue?))
    })?;
    let (earlier, later) = spans.split_at_mut(missed);
    let old_ns = later[0].start.at_ns;
    // Faults that did not overlap must not come to.
    let earliest_ns =
        earlier.iter().map(|span| if span.end_ns() <= old_ns { span.end_ns() } else { span.start.at_ns }).max();
    let cued =
        lines(record, cue.member).iter().filter(|line| line.shape == cue.shape).map(|line| line.at_ns + cue.delay_ns);
    let new_ns = cued.filter(|at_ns| Some(*at_ns) > earliest_ns).min_by_key(|at_ns| at_ns.abs_diff(old_ns))?;
    super::shift(spans, old_ns, new_ns);
    cues[..=missed].fill(None);
    Some(())
}
