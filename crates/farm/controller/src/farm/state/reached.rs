//! How far a cluster has got.

use lockstep_api::{Record, link::Answer};
use serde::{Deserialize, Serialize};

/// The furthest that a cluster has been heard to get. It is all that is known if its hosts are lost.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Reached {
    pub clock_ns: u64,
    pub warps: u64,
    pub offset_ns: u64,
}

impl Reached {
    pub fn raise(&mut self, to: Self) {
        self.clock_ns = self.clock_ns.max(to.clock_ns);
        self.warps = self.warps.max(to.warps);
        self.offset_ns = self.offset_ns.max(to.offset_ns);
    }
}

impl From<&Answer> for Reached {
    fn from(answer: &Answer) -> Self {
        match answer {
            Answer::Done | Answer::Missed(_) | Answer::Found(_) | Answer::Spec(_) => Self::default(),
            Answer::Fenced(fenced) => Self { clock_ns: fenced.clock_ns, ..Self::default() },
            Answer::At { clock_ns } | Answer::Lease { clock_ns, .. } => Self { clock_ns: *clock_ns, ..Self::default() },
            Answer::Status(status) => {
                Self { clock_ns: status.clock_ns, warps: status.warps, offset_ns: status.offset_ns }
            }
            Answer::Record(record) => Self::from(&**record),
        }
    }
}

impl From<&Record> for Reached {
    fn from(record: &Record) -> Self {
        Self { clock_ns: record.clock_ns, warps: record.warps, offset_ns: record.skipped_ns }
    }
}
