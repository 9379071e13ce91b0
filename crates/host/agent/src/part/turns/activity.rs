//! What a member's last turn says of its next.

use super::schedule::Demand;
use crate::part::world::Member;
use lockstep_device::{NEVER, Yield};

/// It is part of the world, so a fork copies it.
#[derive(Clone, Copy)]
pub struct Activity {
    /// When its last turn ended, if it was still computing then.
    pub busy_since_ns: Option<u64>,
    /// It has not been idle since it booted.
    pub booting: bool,
    /// Its earliest timer, and its latest within the slack of that one.
    pub deadlines_ns: [u64; 2],
}

impl Default for Activity {
    fn default() -> Self {
        Self { busy_since_ns: None, booting: false, deadlines_ns: [NEVER; 2] }
    }
}

impl Activity {
    pub fn boot(&mut self, at_ns: u64) {
        (self.busy_since_ns, self.booting) = (Some(at_ns), true);
    }

    pub fn ended_turn(&mut self, end: &Yield) {
        self.busy_since_ns = (!end.idle).then_some(end.now_ns);
        self.booting &= !end.idle;
        self.deadlines_ns = [end.deadline_ns, end.slack_deadline_ns];
    }
}

impl Member {
    /// Whether it needs a turn for anything but a timer. A frozen member counts as idle, with no timers.
    pub fn has_work(&self) -> bool {
        !self.frozen && (self.activity.busy_since_ns.is_some() || self.inbox.due_ns() != NEVER)
    }

    pub fn timers_ns(&self) -> [u64; 2] {
        if self.frozen { [NEVER; 2] } else { self.activity.deadlines_ns }
    }

    /// Nothing counts as due before `floor_ns`, the end of the last warp, since slack may have made it late on purpose.
    pub fn demand(&self, floor_ns: u64) -> Demand {
        let due_ns = self.activity.deadlines_ns[0].min(self.inbox.due_ns()).max(floor_ns);
        if self.frozen {
            Demand::NONE
        } else {
            Demand { due_ns, busy_since_ns: self.activity.busy_since_ns, booting: self.activity.booting }
        }
    }
}
