//! What a run's faults needed in order to act, and went without. A waiver lets such a run pass, but it proves no fix.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UnmetNeed {
    /// The fault's time, and its line.
    pub at_ns: u64,
    pub fault: String,
    /// It tells the needs of one fault apart.
    pub need: String,
    /// What became of the fault, in words.
    pub lack: String,
}

impl UnmetNeed {
    /// Every shard awaits this one, and any may meet it.
    pub const PACKET: &str = "packet";

    /// Those of two shards.
    pub(crate) fn join(mut own: Vec<Self>, others: Vec<Self>) -> Vec<Self> {
        let (shared, others): (Vec<_>, Vec<_>) = others.into_iter().partition(|it| it.need == Self::PACKET);
        own.retain(|it| it.need != Self::PACKET || shared.contains(it));
        own.extend(others);
        own.sort();
        own
    }
}
