//! `/sys`: a machine with one CPU.

use crate::vfs::{
    FileSystem, Storage, Volume,
    generated::{
        Node::{self, Entry, Fixed, Folder},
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
    ("class", Folder(&[("net", Entry(|| folder(super::network::Links)))])),
    ("devices", Folder(&[("system", Folder(&[("cpu", Folder(CPUS))]))])),
    ("fs", Folder(&[("cgroup", Folder(&[]))])),
    ("kernel", Folder(&[("mm", Folder(&[("transparent_hugepage", Folder(HUGE_PAGES))]))])),
]);

const CPUS: &[(&str, Node)] = &[
    ("cpu0", Folder(&[("topology", Folder(TOPOLOGY))])),
    ("online", Fixed("0\n")),
    ("possible", Fixed("0\n")),
    ("present", Fixed("0\n")),
];

const TOPOLOGY: &[(&str, Node)] = &[
    ("core_cpus", Fixed("1\n")),
    ("core_cpus_list", Fixed("0\n")),
    ("core_id", Fixed("0\n")),
    ("core_siblings", Fixed("1\n")),
    ("core_siblings_list", Fixed("0\n")),
    ("package_cpus", Fixed("1\n")),
    ("package_cpus_list", Fixed("0\n")),
    ("physical_package_id", Fixed("0\n")),
    ("thread_siblings", Fixed("1\n")),
    ("thread_siblings_list", Fixed("0\n")),
];

const HUGE_PAGES: &[(&str, Node)] =
    &[("enabled", Fixed("always madvise [never]\n")), ("hpage_pmd_size", Fixed("2097152\n"))];
