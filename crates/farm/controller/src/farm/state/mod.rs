//! All that is behind the leader's lock. Nothing here waits, or knows of the leader or its stores.

mod agenda;
mod audits;
mod backoff;
mod batch;
mod bits;
mod cluster;
mod counting;
mod crowding;
mod evidence;
mod failed;
mod farm;
mod fitness;
mod health;
mod host;
mod job;
mod kept;
mod link;
mod loss;
mod moves;
mod outlook;
mod plan;
mod progress;
mod queue;
mod reached;
mod record;
mod replica;
mod shared_read;
mod shortage;
mod skips;
mod starvation;
mod status;
mod stock;
mod table;
mod totals;
mod tracked;
mod trunk;
mod uncommitted;
mod verdict;
mod warmth;

pub use agenda::LastWave;
pub use audits::{Audit, Audits, odd_one_out};
pub use backoff::Backoff;
pub use batch::{
    BATCH_FOLDER, Batch, BatchRecord, CANCELLED, MAX_FINGERPRINTS, batch_key, missing_upload, unknown_batch, uploads_of,
};
pub use cluster::{Cluster, Life, Origin, Part, Standing};
pub use evidence::Censuses;
pub use farm::Farm;
pub use fitness::Fitness;
pub use health::{Census, Finding, Flaw, Health, Peer, Ruling};
pub use host::{HOST_FOLDER, Host, HostRecord, host_key};
pub use job::{Open, Pending, recording_folder, recording_key};
pub use kept::{digest_of, kept_folder, kept_key, note_kept};
pub use link::{Heard, Link, Mail, out_of_reach};
pub use lockstep_store::unknown_cluster;
pub use loss::Loss;
pub use moves::{Drain, Gate};
pub use plan::{Allowed, MovingPart, Plan};
pub use progress::Pacing;
pub use queue::{Queue, loss_folder, proven_folder};
pub use reached::Reached;
pub use record::{
    CLUSTER_FOLDER, ClusterRecord, ENDED_FOLDER, ENDING_FOLDER, OWNER_FOLDER, cluster_key, ended_key, ending_key,
    owner_key,
};
pub use replica::{Activity, Recording, Replica};
pub use shared_read::STATUS_RETRY_GAP;
pub use starvation::starved;
pub use table::Clusters;
pub use totals::Totals;
#[cfg(test)]
pub use tracked::USES;
pub use uncommitted::{Change, has_landed};
pub use verdict::{CHUNK_VERDICTS, VerdictRecord, by_chunk, chunk_key, verdict_folders, verdict_keys};
pub use warmth::{Supply, kin};
