//! The mount table, as `/proc` spells it.

use super::{Mount, MountNamespace};
use crate::{prelude::*, vfs::Path};

/// Writes in octal the bytes that would break a line into fields.
fn escape(text: &[u8]) -> Vec<u8> {
    let spell = |&byte: &u8| if b" \t\n\\".contains(&byte) { format!("\\{byte:03o}").into() } else { vec![byte] };
    text.iter().flat_map(spell).collect()
}

/// A line for each mount that can be reached from `root`, oldest first, given the mount and where it is.
fn table(namespace: &MountNamespace, root: &Path, line: impl Fn(&Mount, &[u8]) -> Vec<u8>) -> Vec<u8> {
    let mut all = namespace.root.subtree();
    all.retain(|mount| mount.root().is_within(root));
    all.sort_by_key(|mount| mount.id);
    all.iter().flat_map(|mount| line(mount, &escape(&mount.root().spell(root)))).collect()
}

/// `/proc/PID/mounts`.
pub fn mounts(namespace: &MountNamespace, root: &Path) -> Vec<u8> {
    table(namespace, root, |mount, point| {
        [&escape(&mount.source), point, mount.volume().kind.name.as_bytes(), b"rw,noatime 0 0\n"].join(&b' ')
    })
}

/// `/proc/PID/mountinfo`.
pub fn mount_info(namespace: &MountNamespace, root: &Path) -> Vec<u8> {
    table(namespace, root, |mount, point| {
        let (parent, volume) = (mount.point().map_or(mount.id, |point| point.mount.id), mount.volume());
        let ids = format!("{} {parent} 0:{} /", mount.id, volume.minor);
        [ids.as_bytes(), point, b"rw,noatime -", volume.kind.name.as_bytes(), &escape(&mount.source), b"rw\n"]
            .join(&b' ')
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_cannot_break_its_line() {
        assert_eq!(super::escape(b"a b\tc\nd\\e\xff"), b"a\\040b\\011c\\012d\\134e\xff");
    }
}
