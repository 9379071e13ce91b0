//! `/sys`: the machine's CPUs and links.

use crate::vfs::{
    FileSystem, Storage, Volume,
    generated::{
        Node::{Entry, Folder},
        Table, folder,
    },
};
use linux_raw_sys::general::SYSFS_MAGIC;

pub static SYSFS: FileSystem = FileSystem {
    name: "sysfs",
    magic: SYSFS_MAGIC,
    storage: Storage::Generated,
    mount: |_| Ok(Volume::generated(&SYSFS, 0o555, ROOT)),
};

const ROOT: Table = Table(&[
    ("block", Folder(&[])),
    ("class", Folder(&[("net", Entry(|| folder(super::network::Links))), ("power_supply", Folder(&[]))])),
    ("devices", Folder(&[("system", Folder(&[("cpu", Entry(|| folder(super::cpus::Cpus)))]))])),
    ("fs", Folder(&[("cgroup", Folder(&[]))])),
    ("kernel", Folder(&[("mm", Folder(&[("transparent_hugepage", Folder(super::proc::HUGE_PAGES))]))])),
    ("module", super::netfilter::MODULES),
]);
