//! The file systems. To add one, give it a module with a [`FileSystem`], and list that in [`FILE_SYSTEMS`].
//! [`boot`] says which are mounted when a member starts.

mod boot;
mod cgroup;
mod cpus;
pub mod dev;
mod devpts;
mod disk;
pub mod followed_links;
mod link_settings;
pub mod lockstep;
mod mqueue;
mod netfilter;
mod network;
mod overlay;
mod proc;
mod run;
mod sys;
mod tmp;
mod volumes;

pub use boot::{initial_namespace, power_off, power_on, renew_for_container, wipe, working_folder};
pub use cgroup::cgroup_of;
pub use devpts::TerminalName;
pub use disk::{asks_built_in_server, edit_hosts, make_disk_read_only};
pub use overlay::stored_place;
pub use proc::machine_files::free_memory_bytes;
pub use proc::{has_core_pattern, memory_of, place_of_namespace, process_of_folder, reboots_at_panic};
pub use tmp::open_memory_file;
pub use volumes::{is_spared, may_go_stale, missing_volume, mount_volumes, show_volumes};

use crate::vfs::FileSystem;

pub static FILE_SYSTEMS: &[&FileSystem] = &[
    &sys::SYSFS,
    &tmp::TMPFS,
    &proc::PROC,
    &cgroup::CGROUP2,
    &devpts::DEVPTS,
    &mqueue::MQUEUE,
    &overlay::OVERLAY,
    &disk::DISK,
];
