//! A kind file's `readOnly` mounts. The node has its own copy of each, which is mounted on itself.

use anyhow::{Context, Result};
use lockstep_node_plan::Node;
use rustix::mount::{MountFlags, UnmountFlags, mount_bind_recursive, mount_remount, unmount};

/// From here until the machine goes off, a write fails with EROFS.
pub fn protect(node: &Node) -> Result<()> {
    node.read_only.iter().try_for_each(|path| {
        mount_bind_recursive(path, path)
            .and_then(|()| mount_remount(path, MountFlags::BIND | MountFlags::RDONLY, ""))
            .with_context(|| format!("cannot make {path} read-only"))
    })
}

/// For as long as kubeadm's folders, which may hold such a mount, are emptied and filled again.
pub fn release(node: &Node) -> Result<()> {
    node.read_only
        .iter()
        .rev()
        .try_for_each(|path| unmount(path, UnmountFlags::DETACH).with_context(|| format!("cannot unmount {path}")))
}
