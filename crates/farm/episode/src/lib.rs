//! The episode format: what a cluster runs, and what goes wrong when.
//!
//! An [`Episode`] is the resolved form that the farm stores and runs: members are expanded, faults name members by
//! index, and times are nanoseconds of cluster time. [`load`] makes one from an episode file.

mod credentials;
mod expansion;
mod fault;
mod file;
pub mod limits;
mod model;
mod mute;
mod outline;
mod patterns;
mod prefix;
mod roles;
mod seed;
mod service;
mod setup;
mod sharing;
mod signal;
mod stages;
pub mod suggest;
mod sweep;
mod sweep_aim;
pub mod units;
mod upgrade;
mod validate;
mod zones;

pub use credentials::may_hold_credential;
pub use expansion::Expansion;
pub use fault::{
    Action, Clock, Condition, Corrupt, Disk, Fault, FaultKey, FaultLine, InForce, Link, Lookup, LookupError, Partition,
    Protocol, RUNS_OWN_IDS, Readdress, Reset, Run, Shutdown, Signalling, Throttle, Traffic, Wipe,
};
pub use fault::{
    aimed::{Aim, CHOSEN, Group, OTHERS},
    pick::{Pick, Portion},
    pods::{PodAction, Pods},
};
pub use file::{
    ComposeProject, ComposeReader, ComposeServices, FaultError, FileError, GivenTest, ImageBuild, InstallAction,
    InstallStep, Kubernetes, KubernetesReader, Loader, Programs, included_parts, is_compose_file, is_other_toml,
    json_schema, load, parse,
};
pub use model::{
    Branch, Computing, DEFAULT_PATH, Episode, FORMAT_VERSION, Follow, ForkPoint, GuestFile, Member, Needs, Source,
    Warp, folder_name, member_address,
};
pub use mute::{MAX_MUTES, mutes, mutes_assertion, mutes_test};
pub use patterns::HeldPatterns;
pub use prefix::PrefixKey;
pub use roles::{OwnAction, Role};
pub use seed::{branch_seed, derive_seed, draw_key, repeat_seed, trunk_seed};
pub use service::{
    Attachment, BRIDGE_NETWORK, FaultClass, HealthCheck, Hook, Mount, Readiness, ResourceLimit, Restart, Service,
    VOLUMES_FOLDER, plain_path, plain_user,
};
pub use setup::PlanNs;
pub use sharing::{Heft, NeedlessBoots, Share, SharedPoint, needless_boots, plan_sharing};
pub use signal::Signal;
pub use stages::Step;
pub use sweep::{Span, Sweep, SweepAction, time_within};
pub use sweep_aim::SweepAim;
pub use upgrade::guess_tables;
pub use validate::Invalid;
