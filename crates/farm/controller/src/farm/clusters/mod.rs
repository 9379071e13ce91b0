//! What the leader does with a cluster, from its launch to its ending.

mod awaiting;
pub mod discard;
pub mod ending;
mod failing;
pub mod fork;
pub mod hand_in;
pub mod inherited;
pub mod inspector;
pub mod launch;
pub mod moving;
pub mod owners;
pub mod recording;
pub mod restoring;
pub mod saving;
pub mod steering;
pub mod stopping;
pub mod stored;
