//! The headers that clients and controllers agree on, and how long they keep connections.

use std::time::Duration;

/// On the request for a WebSocket, it has the number of its client's lifeline.
pub const LIFELINE_HEADER: &str = "lockstep-lifeline";
/// Has `ID.N` for try `N` of one request. The leader refuses a try that a later one has overtaken.
pub const TRY_HEADER: &str = "lockstep-try";
/// Has a random number, by which `GET /v1/requests/{id}` says whether the farm is still serving the request.
pub const REQUEST_HEADER: &str = "lockstep-request";
/// Says that the client will claim the clusters that it asks for, once it has their ids.
pub const CLAIM_HEADER: &str = "lockstep-claim";
/// Asks that a log which lacks lost members end in good order, so that any cut is a failure.
pub const LOSS_ALLOWED_HEADER: &str = "lockstep-loss-allowed";
/// On a cluster's output or log, it counts the members whose files were lost with their host.
pub const LOST_MEMBERS_HEADER: &str = "lockstep-lost-members";
/// Comes with the answer to a ping. The leader refuses an order that has it if another has come for its subject since.
pub const MOMENT_HEADER: &str = "lockstep-moment";

/// Comes with the answer to a ping if nobody leads, and the farm can only be read.
pub const LEADERLESS_HEADER: &str = "lockstep-leaderless";
/// The [`formats`] that a command reads. A farm that writes others refuses its batches.
pub const FORMATS_HEADER: &str = "lockstep-formats";
/// An agent's requests have its host's name, so that each controller knows how many agents reach it.
pub const AGENT_HEADER: &str = "lockstep-agent";

/// For every pool of connections, so that what a burst opened is soon given back. A pool looks only once in this time,
/// so one may stay for twice as long.
pub const IDLE_CONNECTION_LIFE: Duration = Duration::from_secs(10);

/// The versions of episodes and of recordings, which are in every folder of results.
pub fn formats() -> String {
    format!("{}.{}", lockstep_episode::FORMAT_VERSION, lockstep_record::recording::format_version())
}
