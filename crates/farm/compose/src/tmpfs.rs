//! The options of a tmpfs.

use crate::{Result, node::Node};

/// Docker forbids each of these, unless an option allows it.
const FLAGS: [&str; 3] = ["exec", "suid", "dev"];
/// They are about access times and the host's mounts, or say what is so already.
const WITHOUT_EFFECT: &str = "defaults async sync dirsync atime noatime diratime nodiratime relatime norelatime \
    nostrictatime nomand private rprivate noswap inode64 huge=never";

/// Gives the options that a guest mounts it with, and whether it is read-only.
pub fn options(node: &Node, written: &str) -> Result<(String, bool)> {
    let (mut forbidden, mut settings, mut read_only) = (FLAGS.map(Some), Vec::new(), false);
    for option in written.split(',').filter(|it| !it.is_empty() && !WITHOUT_EFFECT.split(' ').any(|known| known == *it))
    {
        let flag = option.strip_prefix("no").unwrap_or(option);
        match FLAGS.iter().position(|known| *known == flag) {
            Some(nth) => forbidden[nth] = (flag != option).then_some(FLAGS[nth]),
            None if ["ro", "rw"].contains(&option) => read_only = option == "ro",
            None if is_setting(option) => settings.push(option.to_owned()),
            None => {
                let help = "remove it, or write it as in size=64m, nr_inodes=1k, mode=1777, uid=1000 or gid=1000";
                return Err(node.unsupported(&format!("the `tmpfs` option `{option}`"), help));
            }
        }
    }
    let flags = forbidden.into_iter().flatten().map(|flag| format!("no{flag}"));
    Ok((Vec::from_iter(flags.chain(settings)).join(","), read_only))
}

fn is_setting(option: &str) -> bool {
    let is_amount =
        |text: &str, units: &str| text.strip_suffix(|unit| units.contains(unit)).unwrap_or(text).parse::<u64>().is_ok();
    match option.split_once('=') {
        Some(("size", size)) => is_amount(size, "kKmMgGtT%"),
        Some(("nr_blocks" | "nr_inodes", count)) => is_amount(count, "kKmMgG"),
        Some(("mode", mode)) => u32::from_str_radix(mode, 8).is_ok(),
        Some(("uid" | "gid", id)) => id.parse().is_ok_and(|id: u32| id != u32::MAX),
        _ => false,
    }
}
