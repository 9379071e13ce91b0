//! Reporting the files of `/proc` and `/sys` that programs look for and guests lack. One is often why a program fails.

use super::Path;
use crate::{machine, prelude::*, process};
use linux_raw_sys::general::{CGROUP2_SUPER_MAGIC, PROC_SUPER_MAGIC, SYSFS_MAGIC};

/// Gives the error for a name that a folder lacks. `rest` is the path from that name on.
#[cold]
pub(super) fn not_found(folder: &Path, rest: &[u8]) -> Errno {
    let name = rest.split(|&byte| byte == b'/').next().unwrap_or_default();
    if folder.inode().directory().ok().and_then(|it| it.generator()).is_some_and(|it| it.lacks(name))
        && let Some(thread) = process::try_current()
    {
        let [above, rest] =
            [&folder.spell(&thread.fs().root()), rest].map(|path| String::from_utf8_lossy(path).into_owned());
        match folder.inode().volume.kind.magic {
            // Even `ls` asks at each start, and does without.
            SYSFS_MAGIC if name == b"selinux" => {}
            CGROUP2_SUPER_MAGIC => machine::missing_file(&format!("/sys/fs/cgroup/GROUP/{rest}")),
            PROC_SUPER_MAGIC | SYSFS_MAGIC => {
                let parts = above.split('/').map(|part| if part.parse::<u32>().is_ok() { "PID" } else { part });
                machine::missing_file(&format!("{}/{rest}", parts.collect::<Vec<_>>().join("/").trim_end_matches('/')));
            }
            _ => {}
        }
    }
    Errno::ENOENT
}
