//! A running digest of what one member printed and sent, and the check of a replay against it.

use crate::notches::Notches;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With this many, every other checkpoint is dropped, so they take little room however long the run is.
const MAX_CHECKPOINTS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    count: u64,
    last_ns: u64,
    digest: u64,
    notches: Notches,
    /// A checkpoint follows each `1 << stride_log` entries. They go on past the last notch.
    stride_log: u8,
    checkpoints: Vec<Checkpoint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Checkpoint {
    at_ns: u64,
    digest: u32,
}

/// A replay left its recording's trail within this span of cluster time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Difference {
    pub from_ns: u64,
    pub to_ns: u64,
}

impl Trail {
    /// Whether one from outside can be added to.
    pub fn is_possible(&self) -> bool {
        crate::are_countable(&[self.count, self.notches.count])
            && self.stride_log < 64
            && self.checkpoints.len() < MAX_CHECKPOINTS
    }

    /// `kind` tells apart the streams, the packets' receivers and the like.
    pub fn add(&mut self, at_ns: u64, kind: u32, bytes: &[u8]) {
        let head = [self.digest, at_ns, kind.into()].map(u64::to_le_bytes);
        self.digest = xxh3_64_with_seed(head.as_flattened(), xxh3_64_with_seed(bytes, 0));
        (self.count, self.last_ns) = (self.count + 1, at_ns);
        self.notches.add(at_ns, self.digest);
        if self.count.trailing_zeros() >= self.stride_log.into() {
            self.checkpoints.push(self.checkpoint());
            if self.checkpoints.len() == MAX_CHECKPOINTS {
                self.checkpoints = self.checkpoints.iter().skip(1).step_by(2).copied().collect();
                self.stride_log += 1;
            }
        }
    }

    pub fn digest(&self) -> String {
        format!("{:016x}", self.digest)
    }

    pub fn held_bytes(&self) -> usize {
        self.notches.held_bytes()
    }

    fn checkpoint(&self) -> Checkpoint {
        Checkpoint { at_ns: self.last_ns, digest: self.digest as u32 }
    }

    /// How many of this trail's checkpoints lie within its first `count` entries.
    fn checkpoints_within(&self, count: u64) -> usize {
        count.checked_shr(self.stride_log.into()).unwrap_or(0) as usize
    }

    /// The time of the last of the first `count` entries that a replay has been compared at.
    fn matched_ns(&self, count: u64) -> u64 {
        let checkpoint = self.checkpoints_within(count).checked_sub(1).and_then(|last| self.checkpoints.get(last));
        let last_notch_ns = if count >= self.notches.count { self.notches.last_ns } else { 0 };
        checkpoint.map_or(0, |matched| matched.at_ns).max(last_notch_ns)
    }

    /// A difference that is seen at `at_ns`, when the first `count` entries had shown none.
    fn difference(&self, count: u64, at_ns: u64) -> Difference {
        Difference { from_ns: self.matched_ns(count).min(at_ns), to_ns: at_ns }
    }

    /// Checks a replay against this recorded trail, just after each entry that the replay adds.
    pub fn check_latest(&self, replay: &Self) -> Result<(), Difference> {
        if replay.notches.count == replay.count
            && let Some((recorded, own)) =
                self.notches.at(replay.notches.last).zip(replay.notches.at(replay.notches.last))
            && recorded != own
        {
            let before_ns = replay.last_ns.wrapping_sub(own.step_ns.cast_unsigned());
            let to_ns = replay.last_ns.min(before_ns.wrapping_add_signed(recorded.step_ns));
            return Err(Difference { from_ns: before_ns.min(to_ns), to_ns });
        }
        let (before, within) = (replay.count - 1, self.checkpoints_within(replay.count));
        let recorded =
            self.checkpoints.get(within.wrapping_sub(1)).filter(|_| within > self.checkpoints_within(before));
        if replay.count > self.count {
            Err(Difference { from_ns: self.last_ns.min(replay.last_ns), to_ns: replay.last_ns })
        } else if replay.count == self.count && replay.digest != self.digest {
            Err(self.difference(before, replay.last_ns.min(self.last_ns)))
        } else if let Some(recorded) = recorded.filter(|recorded| **recorded != replay.checkpoint()) {
            Err(self.difference(before, replay.last_ns.min(recorded.at_ns)))
        } else {
            Ok(())
        }
    }

    /// Checks that a replay has left out nothing that was recorded before `now_ns`.
    pub fn check_none_missing(&self, replay: &Self, now_ns: u64) -> Result<(), Difference> {
        if let Some(next) = self.notches.at(replay.notches.next()) {
            let to_ns = replay.last_ns.wrapping_add_signed(next.step_ns);
            return if to_ns < now_ns { Err(Difference { from_ns: replay.last_ns.min(to_ns), to_ns }) } else { Ok(()) };
        }
        let next = self.checkpoints.get(self.checkpoints_within(replay.count));
        let due_ns = next.map_or(self.last_ns, |next| next.at_ns);
        if replay.count < self.count && due_ns < now_ns { Err(self.difference(replay.count, due_ns)) } else { Ok(()) }
    }

    /// For a replay that has passed both checks and is past the last notch: the time up to which it is known to be the same.
    pub fn checked_only_to_ns(&self, replay: &Self) -> Option<u64> {
        (self.notches.count..self.count).contains(&replay.count).then(|| self.matched_ns(replay.count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replay(recorded: &Trail, entries: impl Iterator<Item = (u64, u8)>) -> Result<(), Difference> {
        paused(recorded, Trail::default(), entries, u64::MAX).map(drop)
    }

    fn paused(
        recorded: &Trail,
        mut trail: Trail,
        entries: impl Iterator<Item = (u64, u8)>,
        now_ns: u64,
    ) -> Result<Trail, Difference> {
        for (at_ns, byte) in entries {
            trail.add(at_ns, 0, &[byte]);
            recorded.check_latest(&trail)?;
        }
        recorded.check_none_missing(&trail, now_ns).map(|()| trail)
    }

    #[test]
    fn past_the_last_notch_checkpoints_go_on_and_a_pause_knows_how_far_it_was_checked() {
        let (mut recorded, entries) = (Trail::default(), |range: std::ops::Range<u64>| range.map(|nth| (nth << 40, 0)));
        entries(0..4_000_000).for_each(|(at_ns, byte)| recorded.add(at_ns, 0, &[byte]));
        let notched = recorded.notches.count;
        assert!(notched < 3_900_000 && recorded.held_bytes() < 33 << 20);
        let go_on =
            |trail: &Trail, to: u64| paused(&recorded, trail.clone(), entries(trail.count..to), to << 40).unwrap();
        let trail = go_on(&Trail::default(), notched - 1);
        assert_eq!(recorded.checked_only_to_ns(&trail), None);
        let trail = go_on(&trail, notched + 1);
        assert_eq!(recorded.checked_only_to_ns(&trail), Some((notched - 1) << 40));
        let changed = entries(trail.count..3_900_000).map(|(at_ns, _)| (at_ns, 1));
        assert!(paused(&recorded, trail.clone(), changed, 0).is_err());
        assert!(recorded.check_none_missing(&trail, 3_900_000 << 40).is_err());
        assert_eq!(recorded.checked_only_to_ns(&go_on(&trail, 4_000_000)), None);
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(64))]

        #[test]
        fn a_pause_hides_no_change(gaps_ns in proptest::collection::vec(1..1_u64 << 30, 2..8000), place: proptest::sample::Index) {
            let times = gaps_ns.iter().scan(0, |at_ns, gap_ns| Some(*at_ns + gap_ns).inspect(|next_ns| *at_ns = *next_ns));
            let (entries, mut recorded) = (Vec::from_iter(times.map(|at_ns| (at_ns, 0))), Trail::default());
            entries.iter().for_each(|(at_ns, byte)| recorded.add(*at_ns, 0, &[*byte]));
            let (before, &[(at_ns, _), ..]) = entries.split_at(place.index(entries.len())) else { unreachable!() };
            let head = paused(&recorded, Trail::default(), before.iter().copied(), at_ns).unwrap();
            let go_on = |last: &[_]| paused(&recorded, head.clone(), last.iter().copied(), at_ns + 1);
            assert_eq!(recorded.checked_only_to_ns(&go_on(&[(at_ns, 0)]).unwrap()), None);
            for instead in [&[(at_ns, 1)][..], &[]] {
                assert_eq!(go_on(instead), Err(Difference { from_ns: head.last_ns, to_ns: at_ns }));
            }
            assert!(go_on(&[(at_ns - 1, 0)]).is_err() && go_on(&[(at_ns, 0); 2]).is_err());
        }

        #[test]
        fn any_change_is_found_near_where_it_is(count in 1..6000_u64, place: proptest::sample::Index, has_notches: bool) {
            let entries = || (0..count).map(|nth| (nth * 10, nth as u8));
            let mut recorded = Trail::default();
            entries().for_each(|(at_ns, byte)| recorded.add(at_ns, 0, &[byte]));
            assert!(recorded.checkpoints.len() < MAX_CHECKPOINTS);
            if !has_notches {
                recorded.notches = Notches::default();
            }
            assert_eq!(replay(&recorded, entries()), Ok(()));
            assert!(replay(&recorded, entries().chain([(count * 10, 0)])).is_err());

            let place_ns = place.index(count as usize) as u64 * 10;
            let is_there = |at_ns| at_ns == place_ns;
            for changed in [
                replay(&recorded, entries().map(|(at_ns, byte)| (at_ns, byte ^ u8::from(is_there(at_ns))))),
                replay(&recorded, entries().map(|(at_ns, byte)| (at_ns + u64::from(is_there(at_ns)), byte))),
                replay(&recorded, entries().filter(|(at_ns, _)| !is_there(*at_ns))),
                replay(&recorded, entries().take_while(|(at_ns, _)| !is_there(*at_ns))),
            ] {
                let Difference { from_ns, to_ns } = changed.unwrap_err();
                assert!((from_ns..=to_ns).contains(&place_ns) && to_ns - from_ns <= 10 * (count / 512 + 1) + 1);
            }
        }
    }
}
