//! The farm's HTTP API: what clients, controllers and agents say to each other.

mod batch;
pub mod catalog;
mod cluster;
mod conclusion;
mod error;
mod failure;
mod host;
mod http;
pub mod link;
mod lock;
mod log;
pub mod moving;
pub mod object;
pub mod pipe;
pub mod portions;
mod position;
mod report;
pub mod seal;
mod search;
pub mod socket;
mod space;
pub mod swarm;
pub mod team;
pub mod text;
pub mod tls;

pub use batch::{
    BATCH_STAMP, Batch, BatchState, Canceller, KeepPasses, LostVerdict, Rerun, Submission, Verdict, VerdictLine,
    check_labels,
};
pub use cluster::{
    Cluster, ClusterId, ClusterState, FaultRequest, ForkRequest, Hold, HoldRequest, MemberState, MemberStatus, Owner,
    Reading, ResumeRequest, StartRequest, WarpRecord,
};
pub use conclusion::{BatchConclusion, BatchResult};
pub use error::{Error, ErrorKind, Result};
pub use failure::{FailureGroup, Resemblance};
pub use host::{DrainRequest, Host, HostState};
pub use http::{
    AGENT_HEADER, CLAIM_HEADER, FORMATS_HEADER, IDLE_CONNECTION_LIFE, LEADERLESS_HEADER, LIFELINE_HEADER,
    LOSS_ALLOWED_HEADER, LOST_MEMBERS_HEADER, MOMENT_HEADER, REQUEST_HEADER, TRY_HEADER, formats,
};
pub use lock::lock_or_give_up;
pub use lockstep_record::{Cause, Declined, Outcome, RealTime, Record};
pub use log::{GivenLines, LogLine, LogQuery, check_output_was_kept};
pub use object::Object;
pub use position::{FarmId, Position};
pub use report::{AppliedFault, DrawnFaults, Notice, Pauses, Report};
pub use search::{
    Conclusion, CoreSeconds, Coverage, FailureKind, Finding, Goal, MemberTree, NoVerdict, NoVerdictKind, Outcomes,
    Rate, Retried, RetrySettings, SearchSettings, SearchStatus, SignCount, WholePlan,
};
pub use space::Space;
pub use team::Team;

pub type ByteStream = futures_util::stream::BoxStream<'static, std::io::Result<bytes::Bytes>>;

/// What [`is_name`] allows, in words.
pub const NAME_RULE: &str = "1 to 100 letters, digits, dots, dashes and underscores, starting with a letter or digit";

/// Whether this may name a batch, a host or a team.
pub fn is_name(text: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    text.len() <= 100 && text.starts_with(|first: char| first.is_ascii_alphanumeric()) && text.bytes().all(is_allowed)
}

/// Whether this could be a digest, and so is safe as a file name.
pub fn is_digest(text: &str) -> bool {
    text.len() == 64 && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// A fresh secret or identifier: 128 random bits in hexadecimal.
pub fn random_name() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// The name that a variant without fields has in the API.
pub fn word(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}
