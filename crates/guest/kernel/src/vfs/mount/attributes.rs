//! `mount_setattr`: changes some flags of a mount, or of a whole tree of them at once.

use super::{
    Flags, Propagation,
    calls::{namespace_of, propagation_of},
};
use crate::{machine, prelude::*, vfs::at};
use linux_raw_sys::general::*;

/// Those that are set and cleared one by one. The rule for access times is a number.
const SWITCHES: [(u32, Flags); 6] = [
    (MOUNT_ATTR_RDONLY, Flags::READ_ONLY),
    (MOUNT_ATTR_NOSUID, Flags::NO_SET_ID),
    (MOUNT_ATTR_NODEV, Flags::NO_DEVICES),
    (MOUNT_ATTR_NOEXEC, Flags::NO_EXEC),
    (MOUNT_ATTR_NODIRATIME, Flags::NO_FOLDER_ACCESS_TIME),
    (MOUNT_ATTR_NOSYMFOLLOW, Flags::NO_SYMLINKS),
];

struct Change {
    set: Flags,
    clear: Flags,
    propagation: Option<Propagation>,
}

impl Change {
    fn parse(set: u64, clear: u64, propagation: u64) -> Result<Self> {
        let narrow = |bits: u64| u32::try_from(bits).or(Err(Errno::EINVAL));
        let (set, clear, propagation) = (narrow(set)?, narrow(clear)?, narrow(propagation)?);
        if set & MOUNT_ATTR_IDMAP != 0 {
            return Err(machine::unsupported("mount_setattr with MOUNT_ATTR_IDMAP", Errno::EINVAL));
        }
        if (set | clear) & !SWITCHES.iter().fold(MOUNT_ATTR__ATIME, |known, (bit, _)| known | bit) != 0 {
            return Err(Errno::EINVAL);
        }
        let access_times = Flags::NO_ACCESS_TIME | Flags::RELATIVE_ACCESS_TIME;
        let (new_rule, old_rules) = match (set & MOUNT_ATTR__ATIME, clear & MOUNT_ATTR__ATIME) {
            (0, 0) => (Flags::empty(), Flags::empty()),
            (MOUNT_ATTR_RELATIME, MOUNT_ATTR__ATIME) => (Flags::RELATIVE_ACCESS_TIME, access_times),
            (MOUNT_ATTR_NOATIME, MOUNT_ATTR__ATIME) => (Flags::NO_ACCESS_TIME, access_times),
            (MOUNT_ATTR_STRICTATIME, MOUNT_ATTR__ATIME) => (Flags::empty(), access_times),
            _ => return Err(Errno::EINVAL),
        };
        let switches = |bits: u32| SWITCHES.iter().filter(|(bit, _)| bits & bit != 0).map(|it| it.1).collect::<Flags>();
        let propagation = (propagation != 0).then(|| propagation_of(propagation)).transpose()?;
        Ok(Self { set: switches(set) | new_rule, clear: switches(clear) | old_rules, propagation })
    }
}

pub(super) fn mount_setattr(thread: &Thread, fd: i32, path: Addr, flags: u32, from: Addr, len: usize) -> Result<()> {
    const OWN_FLAGS: u32 = AT_RECURSIVE | AT_NO_AUTOMOUNT;
    if flags & !(OWN_FLAGS | AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW) != 0 || len < size_of::<mount_attr>() {
        return Err(Errno::EINVAL);
    }
    let namespace = namespace_of(thread)?;
    from.require_no_extension(size_of::<mount_attr>(), len)?;
    let [set, clear, propagation, _user_namespace]: [u64; 4] = from.cast().read()?;
    if set | clear | propagation == 0 {
        return Ok(());
    }
    let change = Change::parse(set, clear, propagation)?;
    let top = namespace.mount_at(&at::lookup(fd, path, flags, OWN_FLAGS)?)?;
    let mounts = top.subtree_where(|_| flags & AT_RECURSIVE != 0);
    if change.set.contains(Flags::READ_ONLY) && mounts.iter().any(|mount| mount.writers.get() > 0) {
        return Err(Errno::EBUSY);
    }
    for mount in mounts {
        mount.flags.update(|flags| (flags - change.clear) | change.set);
        change.propagation.inspect(|&propagation| mount.set_propagation(propagation));
    }
    namespace.changes.announce();
    Ok(())
}
