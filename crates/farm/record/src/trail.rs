//! A running digest of what one member printed and sent, and the check of a replay against it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With this many, every other checkpoint is dropped, so a trail's size is bounded however long the run is.
const MAX_CHECKPOINTS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    count: u64,
    last_ns: u64,
    digest: u64,
    /// A checkpoint follows each `1 << stride_log` entries.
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
    /// `kind` tells apart the streams, the packets' receivers and the like.
    pub fn add(&mut self, at_ns: u64, kind: u32, bytes: &[u8]) {
        let head = [self.digest, at_ns, kind.into()].map(u64::to_le_bytes);
        self.digest = xxh3_64_with_seed(head.as_flattened(), xxh3_64_with_seed(bytes, 0));
        (self.count, self.last_ns) = (self.count + 1, at_ns);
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

    fn checkpoint(&self) -> Checkpoint {
        Checkpoint { at_ns: self.last_ns, digest: self.digest as u32 }
    }

    /// How many of this trail's checkpoints lie within its first `count` entries.
    fn checkpoints_within(&self, count: u64) -> usize {
        count.checked_shr(self.stride_log.into()).unwrap_or(0) as usize
    }

    /// A difference that is seen at `at_ns`, when the first `count` entries had shown none.
    fn difference(&self, count: u64, at_ns: u64) -> Difference {
        let matched = self.checkpoints_within(count).checked_sub(1).and_then(|last| self.checkpoints.get(last));
        Difference { from_ns: matched.map_or(0, |matched| matched.at_ns.min(at_ns)), to_ns: at_ns }
    }

    /// Checks a replay against this recorded trail, just after each entry that the replay adds.
    pub fn check_latest(&self, replay: &Self) -> Result<(), Difference> {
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
        let next = self.checkpoints.get(self.checkpoints_within(replay.count));
        let due_ns = next.map_or(self.last_ns, |next| next.at_ns);
        if replay.count < self.count && due_ns < now_ns { Err(self.difference(replay.count, due_ns)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replay(recorded: &Trail, entries: impl Iterator<Item = (u64, u8)>) -> Result<(), Difference> {
        let mut trail = Trail::default();
        for (at_ns, byte) in entries {
            trail.add(at_ns, 0, &[byte]);
            recorded.check_latest(&trail)?;
        }
        recorded.check_none_missing(&trail, u64::MAX)
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(64))]

        #[test]
        fn any_change_is_found_near_where_it_is(count in 1..6000_u64, place: proptest::sample::Index) {
            let entries = || (0..count).map(|nth| (nth * 10, nth as u8));
            let mut recorded = Trail::default();
            entries().for_each(|(at_ns, byte)| recorded.add(at_ns, 0, &[byte]));
            assert!(recorded.checkpoints.len() < MAX_CHECKPOINTS);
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
