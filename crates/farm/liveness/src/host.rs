//! Whether one life of an agent goes on, as far as the leader can know.

use lockstep_api::link::SILENCE;
use std::{collections::BTreeMap, time::Duration};

/// A host that is unreachable for this long is lost. It outlasts a stall of a few seconds, which should cost only that.
pub const LEASE: Duration = Duration::from_secs(10);
/// A host that was lost is waited for this long, by an episode that no other can run.
pub const AWAITED: Duration = Duration::from_secs(600);
/// A living agent is back in well under this, if something else has closed its link.
const REDIAL_GRACE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The leader could have heard the agent for this long.
    Passed(Duration),
    /// A message has come on its link.
    Heard,
    /// Its link has closed from the far end, with no word of warning.
    HungUp,
    /// The leader has dropped its link, or the agent has said that it will dial again.
    Unlinked,
    /// The leader has asked for it at its own address. A refusal, or another program's answer, says that it is not there.
    Knocked { is_refused: bool },
    /// An agent with this other data folder has asked for its name.
    Namesake { home: u64 },
}

/// The default is that of a host which a new leader has yet to hear from.
#[derive(Clone, Debug, Default)]
pub struct HostLiveness {
    is_linked: bool,
    silence: Duration,
    /// Its silence when it hung up. A link that closes after it has gone quiet may only have timed out, and does not count.
    hung_up_at: Option<Duration>,
    is_refused: bool,
    /// By their homes, and whether this agent has been heard since each first asked.
    namesakes: BTreeMap<u64, bool>,
}

impl HostLiveness {
    /// That of an agent which has just connected.
    pub fn linked() -> Self {
        Self { is_linked: true, ..Self::default() }
    }

    pub fn take(&mut self, event: Event) {
        match event {
            Event::Passed(time) => self.silence += time,
            Event::Heard => {
                self.silence = Duration::ZERO;
                self.namesakes.values_mut().for_each(|is_rival| *is_rival = true);
            }
            Event::HungUp => {
                self.hung_up_at = self.is_heard().then_some(self.silence);
                self.is_linked = false;
            }
            Event::Unlinked => self.is_linked = false,
            Event::Knocked { is_refused } => self.is_refused = is_refused,
            Event::Namesake { home } => _ = self.namesakes.entry(home).or_default(),
        }
    }

    /// For how long the leader could have heard it, and has not.
    pub fn silence(&self) -> Duration {
        self.silence
    }

    /// Only such a host gets work.
    pub fn is_heard(&self) -> bool {
        self.is_linked && self.silence < SILENCE
    }

    /// Whether a knock could show that it is dead.
    pub fn is_worth_a_knock(&self) -> bool {
        self.hung_up_at.is_some() && !self.is_dead()
    }

    /// It hung up, has not come back, and its address refuses.
    pub fn is_dead(&self) -> bool {
        self.is_refused && self.hung_up_at.is_some_and(|then| self.silence >= then + REDIAL_GRACE)
    }

    /// Whatever can run again elsewhere should now do so.
    pub fn is_lost(&self) -> bool {
        self.has_outlasted(LEASE)
    }

    /// Whether a client's cluster that has this patience fails.
    pub fn has_outlasted(&self, patience: Duration) -> bool {
        self.is_dead() || self.silence >= patience.max(LEASE)
    }

    /// No episode waits for it any more.
    pub fn is_given_up(&self) -> bool {
        self.silence >= LEASE + AWAITED
    }

    /// Whether it has lived at the same time as the agent with this home, which therefore is not its successor.
    pub fn has_lived_beside(&self, home: u64) -> bool {
        self.namesakes.get(&home) == Some(&true)
    }
}

#[cfg(test)]
mod tests {
    use super::{Event::*, *};

    const PATIENCE: Duration = Duration::from_secs(600);
    const REFUSED: Event = Knocked { is_refused: true };

    /// For how many more seconds after these events the host is not lost, and a client's cluster waits.
    fn seconds_left(events: &[Event]) -> [u64; 2] {
        [LEASE, PATIENCE].map(|patience| {
            let (mut host, mut seconds) = (HostLiveness::linked(), 0);
            events.iter().for_each(|event| host.take(*event));
            while !host.has_outlasted(patience) {
                host.take(Passed(Duration::from_secs(1)));
                seconds += 1;
            }
            seconds
        })
    }

    #[test]
    fn only_a_host_that_hangs_up_and_refuses_is_dead() {
        assert_eq!(seconds_left(&[HungUp, REFUSED]), [3, 3]);
        assert_eq!(seconds_left(&[Passed(Duration::from_secs(2)), HungUp, REFUSED]), [3, 3]);
        for events in [&[][..], &[HungUp], &[REFUSED], &[Unlinked, REFUSED]] {
            assert_eq!(seconds_left(events), [10, 600], "{events:?}");
        }
        assert_eq!(seconds_left(&[HungUp, REFUSED, Knocked { is_refused: false }]), [10, 600]);
        assert_eq!(seconds_left(&[Passed(SILENCE), HungUp, REFUSED]), [7, 597]);
    }
}
