//! The folder descriptor, path and `AT_` flags by which calls name a file.

use super::{
    Path,
    anchor::location_of,
    context::Context,
    shared::Guarded,
    walk::{Last, Walk},
};
use crate::prelude::*;
use crate::process;
use linux_raw_sys::general::{AT_EMPTY_PATH, AT_FDCWD, AT_SYMLINK_NOFOLLOW};

/// The place of a descriptor, even an `O_PATH` one, or the working folder for `AT_FDCWD`.
pub fn anchor(fd: i32) -> Result<Path> {
    let kept = match fd {
        AT_FDCWD => Guarded::new(Context::current().working()),
        _ => location_of(&process::current().files().descriptor(fd)?.open),
    };
    kept.into_current()
}

/// Where a path starts. The descriptor is not looked at unless the path is relative.
pub fn start(walk: &Walk, fd: i32, path: &[u8]) -> Result<Path> {
    if matches!(path.first(), None | Some(b'/')) { Ok(walk.root().clone()) } else { anchor(fd) }
}

/// Honours `AT_EMPTY_PATH` and `AT_SYMLINK_NOFOLLOW`.
pub fn find_with(walk: &mut Walk, fd: i32, path: &[u8], flags: u32) -> Result<Path> {
    if path.is_empty() && flags & AT_EMPTY_PATH != 0 {
        return anchor(fd);
    }
    walk.resolve(&start(walk, fd, path)?, path, flags & AT_SYMLINK_NOFOLLOW == 0)
}

pub fn find(fd: i32, path: &[u8], flags: u32) -> Result<Path> {
    find_with(&mut Walk::current(), fd, path, flags)
}

/// As [`find`], for a path in the program's memory. Flags outside `allowed` and the usual two are refused.
pub fn lookup(fd: i32, path: Addr, flags: u32, allowed: u32) -> Result<Path> {
    if flags & !(allowed | AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW) != 0 {
        return Err(Errno::EINVAL);
    }
    find(fd, &path.read_path()?, flags)
}

/// Resolves a path whose last name is to be made or removed.
pub fn last(fd: i32, path: &[u8]) -> Result<(Walk, Last)> {
    let mut walk = Walk::current();
    let last = walk.last(&start(&walk, fd, path)?, path)?;
    Ok((walk, last))
}

/// The place of a descriptor that is really open, which one with `O_PATH` is not.
pub fn opened(thread: &Thread, fd: i32) -> Result<Path> {
    location_of(&thread.files().get(fd)?).into_current()
}
