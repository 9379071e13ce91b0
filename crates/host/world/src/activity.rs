//! What a member's last turn says of its next.

use crate::{Member, Power};
use lockstep_device::{Hearing, NEVER, QuietAcks, Rest};
use serde::{Deserialize, Serialize};

/// It is part of the world, so a fork copies it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Activity {
    /// Its reading.
    pub now_ns: u64,
    /// Its next event, counting the messages that its device has.
    pub due_ns: u64,
    pub busy_until_ns: u64,
    pub flushing: bool,
    pub quiet_acks: QuietAcks,
    /// The host's CPU time that it says it has used.
    pub used_ns: u64,
}

impl Default for Activity {
    fn default() -> Self {
        Self { now_ns: 0, due_ns: NEVER, busy_until_ns: 0, flushing: false, quiet_acks: QuietAcks::AWAITED, used_ns: 0 }
    }
}

impl Member {
    /// When it next needs a turn.
    pub fn due_ns(&self) -> u64 {
        let ack_ns = if self.activity.quiet_acks == QuietAcks::CAN_WAIT { NEVER } else { self.inbox.ack_due_ns() };
        self.activity.due_ns.min(self.inbox.due_ns()).min(ack_ns)
    }

    /// Until when it computes. An order may end that, and the idle time after it must not pass as busy.
    pub fn busy_until_ns(&self) -> u64 {
        self.activity.busy_until_ns.min(self.inbox.order_due_ns())
    }

    /// How a window finds it.
    pub fn rest(&self) -> Rest {
        let hearing = match self.power {
            Power::On if !self.frozen && self.activity.quiet_acks == QuietAcks::CAN_WAIT => Hearing::Loud,
            Power::On if !self.frozen => Hearing::All,
            _ => Hearing::Nothing,
        };
        Rest { due_ns: self.due_ns(), busy_until_ns: self.busy_until_ns(), hearing }
    }

    /// Whether it is due only for a timer that a quiet acknowledgement may cancel.
    pub fn due_may_lapse(&self) -> bool {
        self.activity.quiet_acks == QuietAcks::MAY_CANCEL && self.due_ns() == self.activity.due_ns
    }
}
