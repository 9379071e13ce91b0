//! The files that a shard writes for its users. [`lockstep_record`] lists them.

mod archive;
mod cap;
mod console;
mod cores;
mod pcap;
mod results;
mod spool;

pub use archive::Archive;
pub use console::Console;
pub use cores::{CORE_EXTENSION, CoreFiles, crash_core_path, has_crash_cores};
pub use pcap::Pcap;
pub use results::Results;
pub use spool::Spool;
