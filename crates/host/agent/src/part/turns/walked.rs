//! A figure for a member's memory that comes of a walk of its page tables.
//!
//! A walk takes time for each page of each process, however many share the page. So its figure is carried forward, with
//! the most that the member can have gained since, while that leaves it within its limit.

/// A walk that no limit calls for waits until the member has run for this many times as long as the last one took.
const RUNNING_PER_WALK: u64 = 20;
/// Or until this many times as long has passed, since its share of the host also changes with what its forks do.
const WAITING_PER_WALK: u64 = 100;

#[derive(Clone, Copy)]
pub struct Walked {
    pub bytes: u64,
    /// The most that the member has gained since.
    pub gained_bytes: u64,
    /// For how much more of its running, and until when, this may stand.
    running_ns: u64,
    until_ns: u64,
}

impl Walked {
    /// A figure that is over `limit_bytes` only if `walk` has just found so.
    pub fn renew<E>(
        old: Option<Self>,
        limit_bytes: u64,
        now_ns: impl Fn() -> u64,
        walk: impl FnOnce() -> Result<u64, E>,
    ) -> Result<Self, E> {
        let began_ns = now_ns();
        let stands = |old: &Self| old.most_bytes() <= limit_bytes && old.running_ns > 0 && began_ns < old.until_ns;
        if let Some(old) = old.filter(stands) {
            return Ok(old);
        }
        let bytes = walk()?;
        let took_ns = now_ns() - began_ns;
        let (running_ns, until_ns) = (took_ns * RUNNING_PER_WALK, began_ns + took_ns * WAITING_PER_WALK);
        Ok(Self { bytes, gained_bytes: 0, running_ns, until_ns })
    }

    pub fn note_running(&mut self, took_ns: u64) {
        self.running_ns = self.running_ns.saturating_sub(took_ns);
    }

    pub fn most_bytes(&self) -> u64 {
        self.bytes.saturating_add(self.gained_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// How many of 1,000 looks walk, if a walk takes 100 ns and the limit is 1,000 bytes.
    fn walks(found_bytes: u64, gained_bytes: u64, running_ns: u64, idle_ns: u64) -> u32 {
        let (now_ns, mut last, mut count) = (Cell::new(0), None, 0);
        for _ in 0..1000 {
            let walk = || {
                count += 1;
                now_ns.update(|ns| ns + 100);
                Ok::<_, ()>(found_bytes)
            };
            let walked = last.insert(Walked::renew(last, 1000, || now_ns.get(), walk).unwrap());
            assert_eq!(walked.most_bytes() > 1000, found_bytes > 1000);
            walked.gained_bytes += gained_bytes;
            walked.note_running(running_ns);
            now_ns.update(|ns| ns + running_ns + idle_ns);
        }
        count
    }

    #[test]
    fn walks_take_a_small_share_of_a_steady_members_time() {
        assert_eq!(walks(700, 0, 10, 0), 5);
        assert_eq!(walks(700, 0, 0, 100), 11);
    }

    #[test]
    fn a_member_that_may_be_past_its_limit_is_walked_at_once() {
        assert_eq!(walks(700, 100, 10, 0), 250);
        assert_eq!(walks(1001, 0, 10, 0), 1000);
    }
}
