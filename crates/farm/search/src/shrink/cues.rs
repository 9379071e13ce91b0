//! Keeping faults on their cues.
//!
//! A fault that is not needed may still delay all that follows, so that without it the other faults miss their moments.
//! A fault's *cue* is the line that came just before it. When a try shows that a cue has moved, the faults move with it.

use super::Bounds;
use crate::{run::lines, zones::Zones};
use lockstep_episode::{Episode, Span};
use lockstep_record::Record;
use serde::{Deserialize, Serialize};

/// A line that is older than this cued nothing.
const MAX_DELAY_NS: u64 = 2_000_000_000;
/// A fault that follows its cue more closely than this may get ahead of it in another run.
const CLOSE_NS: u64 = 20_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cue {
    member: u16,
    shape: u32,
    delay_ns: u64,
}

impl Cue {
    /// The last line of the member that a fault hit, or else the last of any. A `finish` keeps its distance from the faults.
    pub fn of(span: &Span, record: &Record) -> Option<Self> {
        let before = |member| Self::before(span.start.at_ns, member, record);
        let of_anyone =
            || record.members.iter().filter_map(|member| before(member.index)).min_by_key(|cue| cue.delay_ns);
        span.start.action.member().and_then(before).or_else(of_anyone).filter(|_| !span.start.is_finish())
    }

    fn before(at_ns: u64, member: u16, record: &Record) -> Option<Self> {
        let line = lines(record, member).iter().rfind(|line| line.at_ns < at_ns)?;
        Some(Self { member, shape: line.shape, delay_ns: at_ns - line.at_ns })
            .filter(|cue| cue.delay_ns <= MAX_DELAY_NS)
    }
}

/// Finds the first fault that missed its cue in a run, and moves it and all later ones to where that line came nearest. If another
/// member of the table printed it, as when another leads, the two change places in those faults.
///
/// It forgets the cues up to that one, so that doing this again and again ends.
pub fn follow(
    base: &Episode,
    bounds: &Bounds,
    spans: &mut [Span],
    cues: &mut [Option<Cue>],
    record: &Record,
) -> Option<()> {
    let (missed, cue) = spans.iter().zip(cues.iter()).enumerate().find_map(|(nth, (span, &cue))| {
        let seen = Cue::before(span.start.at_ns, cue?.member, record);
        seen.is_none_or(|seen| Some(seen.shape) != cue.map(|cue| cue.shape)).then_some((nth, cue?))
    })?;
    let zones = Zones::of(base, spans);
    let (earlier, later) = spans.split_at_mut(missed);
    let old_ns = later[0].start.at_ns;
    // Faults that did not overlap must not come to.
    let earliest_ns =
        earlier.iter().map(|span| if span.end_ns() <= old_ns { span.end_ns() } else { span.start.at_ns }).max();
    let table = &base.members.get(usize::from(cue.member))?.table;
    let peers = (0..).zip(&base.members).filter(|(_, peer)| peer.table == *table).map(|(peer, _)| peer);
    let peers = peers.filter(|peer| bounds.has_member(*peer) == bounds.has_member(cue.member));
    // A zone's fault stays on its zone.
    let peers = peers.filter(|peer| *peer == cue.member || later.iter().all(|span| span.also.is_empty()));
    let peers = peers.filter(|peer| !zones.are_apart(*peer, cue.member));
    let printed = peers.flat_map(|peer| lines(record, peer).iter().map(move |line| (peer, line)));
    let cued =
        printed.filter(|(_, line)| line.shape == cue.shape).map(|(peer, line)| (peer, line.at_ns + cue.delay_ns));
    let cued = cued.filter(|(_, at_ns)| Some(*at_ns) > earliest_ns && *at_ns >= bounds.from_ns);
    // Like members print alike a moment apart, and a change of places also changes which of them fails.
    let handicap_ns = |peer| if peer == cue.member { 0 } else { MAX_DELAY_NS };
    let nearest = cued.min_by_key(|&(peer, at_ns)| at_ns.abs_diff(old_ns) + handicap_ns(peer));
    // The fault itself may have kept the line from coming.
    let mut all = record.members.iter().flat_map(|member| lines(record, member.index));
    let was_ahead = cue.delay_ns < CLOSE_NS && !all.any(|it| it.shape == cue.shape && Some(it.at_ns) > earliest_ns);
    let (peer, new_ns) = nearest.or(was_ahead.then_some((cue.member, old_ns + CLOSE_NS)))?;
    for fault in later.iter_mut().flat_map(|span| std::iter::once(&mut span.start).chain(&mut span.end)) {
        fault.swap(cue.member, peer);
    }
    for later in cues.iter_mut().flatten().filter(|later| [cue.member, peer].contains(&later.member)) {
        later.member = if later.member == peer { cue.member } else { peer };
    }
    crate::edits::shift(spans, old_ns, new_ns);
    cues[..=missed].fill(None);
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::{Action, Fault, Member};
    use lockstep_record::{
        MemberRecord,
        signs::{Sign, Signs},
    };

    /// Two nodes, one of which prints a line at this time.
    fn record(printer: u16, at_ns: u64) -> Record {
        let member = |index| {
            let lines =
                Vec::from_iter((index == printer).then(|| Sign { at_ns, quiet_ns: 0, shape: 1, numbers: Vec::new() }));
            let signs = Some(Signs { lines, ..Signs::default() });
            MemberRecord { index, name: format!("node{index}"), signs, ..MemberRecord::default() }
        };
        Record { members: (0..2).map(member).collect(), ..Record::default() }
    }

    fn follow_within(bounds: &Bounds, spans: &mut [Span], cues: &mut [Option<Cue>], record: &Record) -> Option<()> {
        let node = |name| Member { table: "node".to_owned(), ..Member::new(name, ["node"]) };
        super::follow(&Episode::new("e", vec![node("node0"), node("node1")]), bounds, spans, cues, record)
    }

    fn follow(spans: &mut [Span], cues: &mut [Option<Cue>], record: &Record) -> Option<()> {
        follow_within(&Bounds::default(), spans, cues, record)
    }

    fn freeze(member: u16, at_ns: u64) -> Span {
        Span {
            start: Fault::new(at_ns, Action::Freeze { member }),
            end: Some(Fault::new(at_ns + 7, Action::Thaw { member })),
            also: Vec::new(),
        }
    }

    #[test]
    fn faults_follow_their_cue_to_another_time_and_member() {
        let mut spans = [freeze(0, 105), freeze(1, 200)];
        let mut cues = [Cue::of(&spans[0], &record(0, 100)), None];
        assert_eq!(follow(&mut spans, &mut cues, &record(0, 100)), None);
        assert_eq!(follow(&mut spans, &mut cues, &record(1, 40)), Some(()));
        assert_eq!(spans, [freeze(1, 45), freeze(0, 140)]);
        assert_eq!(follow(&mut spans, &mut cues, &record(0, 900)), None);
    }

    #[test]
    fn no_fault_follows_its_cue_before_the_fork_or_to_a_member_that_is_spared() {
        let bounds = Bounds { from_ns: 60, members: Some(vec![0]), ..Bounds::default() };
        for (printer, at_ns, moves) in [(0, 40, false), (1, 70, false), (0, 300, true)] {
            let mut spans = [freeze(0, 3 * MAX_DELAY_NS)];
            let mut cues = [Cue::of(&spans[0], &record(0, 3 * MAX_DELAY_NS - 5))];
            assert_eq!(follow_within(&bounds, &mut spans, &mut cues, &record(printer, at_ns)).is_some(), moves);
        }
    }

    #[test]
    fn a_fault_that_may_have_got_ahead_of_its_cue_comes_a_little_later_once() {
        let (mut spans, silent) = ([freeze(0, 105)], record(2, 0));
        let mut cues = [Cue::of(&spans[0], &record(0, 100))];
        assert_eq!([(); 2].map(|()| follow(&mut spans, &mut cues, &silent)), [Some(()), None]);
        assert_eq!(spans, [freeze(0, 105 + CLOSE_NS)]);
    }

    #[test]
    fn a_fault_stays_with_its_member_though_a_twin_printed_the_line_a_little_nearer() {
        let mut spans = [freeze(0, 105)];
        let mut cues = [Cue::of(&spans[0], &record(0, 100))];
        let mut twins = record(0, 300);
        twins.members[1] = record(1, 290).members.remove(1);
        assert_eq!(follow(&mut spans, &mut cues, &twins), Some(()));
        assert_eq!(spans, [freeze(0, 305)]);
    }
}
