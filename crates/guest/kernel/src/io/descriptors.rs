//! Closing, copying and configuring descriptors.

use super::{pipe, sigio};
use crate::{file::OpenFile, machine, prelude::*, vfs};
use linux_raw_sys::{general::*, ioctl};

pub const CALLS: &[Call] = calls![
    __NR_close => close,
    __NR_close_range => close_range,
    __NR_dup => dup,
    __NR_dup2 => dup2,
    __NR_dup3 => dup3,
    __NR_fcntl => fcntl,
    __NR_ioctl => control,
];

const CLOSE_RANGE_UNSHARE: u32 = 2;
const CLOSE_RANGE_CLOEXEC: u32 = 4;
/// What `F_SETFL` can change.
const STATUS_FLAGS: u32 = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME | FASYNC;

fn close(thread: &Thread, fd: i32) -> Result<()> {
    close_one(thread, fd, true)
}

fn close_one(thread: &Thread, fd: i32, is_told: bool) -> Result<()> {
    let open = thread.files().descriptor(fd)?.open;
    thread.files().close(fd)?;
    let_go(open, is_told)
}

/// Closes a file that has lost a descriptor, if that was its last.
fn let_go(open: Rc<OpenFile>, is_told: bool) -> Result<()> {
    if Rc::strong_count(&open) == 1 { open.file.close(is_told) } else { Ok(()) }
}

fn close_range(thread: &Thread, first: u32, last: u32, flags: u32) -> Result<()> {
    if first > last || flags & !(CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC) != 0 {
        return Err(Errno::EINVAL);
    }
    if flags & CLOSE_RANGE_UNSHARE != 0 {
        thread.unshare_files();
    }
    let files = thread.files();
    for fd in files.numbers().into_iter().filter(|fd| (first..=last).contains(&fd.unsigned_abs())) {
        let _ = if flags & CLOSE_RANGE_CLOEXEC != 0 {
            files.set_close_on_exec(fd, true)
        } else {
            close_one(thread, fd, false)
        };
    }
    Ok(())
}

fn dup(thread: &Thread, fd: i32) -> Result<i32> {
    let files = thread.files();
    files.install(files.descriptor(fd)?.open, false)
}

fn dup2(thread: &Thread, old: i32, new: i32) -> Result<i32> {
    if old == new { thread.files().descriptor(old).map(|_| new) } else { dup3(thread, old, new, 0) }
}

fn dup3(thread: &Thread, old: i32, new: i32, flags: u32) -> Result<i32> {
    if old == new || flags & !O_CLOEXEC != 0 {
        return Err(Errno::EINVAL);
    }
    let files = thread.files();
    let replaced = files.descriptor(new);
    files.install_at(new, files.descriptor(old)?.open, flags != 0)?;
    let _ = replaced.and_then(|replaced| let_go(replaced.open, false));
    Ok(new)
}

/// Replaces the flags in `mask`.
fn set_flags(fd: i32, open: &OpenFile, mask: u32, flags: u32) -> Result {
    let changed = (open.flags.get() ^ flags) & mask;
    open.flags.update(|old| old ^ changed);
    if changed & FASYNC != 0 {
        sigio::flag_changed(open, fd);
    }
    Ok(0)
}

fn fcntl(thread: &Thread, fd: i32, command: u32, argument: usize) -> Result {
    let files = thread.files();
    let (descriptor, number) = (files.descriptor(fd)?, argument as u32);
    let open = descriptor.open;
    match command {
        F_DUPFD | F_DUPFD_CLOEXEC if number as usize >= files.limit.get() => Err(Errno::EINVAL),
        F_DUPFD | F_DUPFD_CLOEXEC => Ok(files.install_from(number as usize, open, command != F_DUPFD)? as usize),
        F_GETFD => Ok(descriptor.close_on_exec.into()),
        F_SETFD => files.set_close_on_exec(fd, number & FD_CLOEXEC != 0).map(|()| 0),
        F_GETFL => Ok(open.flags.get() as usize),
        _ if open.has_flag(O_PATH) => Err(Errno::EBADF),
        F_SETFL => set_flags(fd, &open, STATUS_FLAGS, number),
        F_GETPIPE_SZ => Ok(pipe::of(&open).ok_or(Errno::EBADF)?.capacity()),
        F_SETPIPE_SZ => pipe::of(&open).ok_or(Errno::EBADF)?.resize(thread, number as usize),
        F_GETLK | F_SETLK | F_SETLKW | F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW | F_ADD_SEALS | F_GET_SEALS => {
            vfs::lock_command(&open, fd, command, argument)
        }
        F_GETOWN | F_SETOWN | F_GETOWN_EX | F_SETOWN_EX | F_GETSIG | F_SETSIG => {
            sigio::command(&open, command, argument)
        }
        F_GETLEASE | F_SETLEASE | F_NOTIFY => vfs::lease_command(&open, fd, command, number),
        _ => Err(machine::unsupported(&format!("fcntl {command}"), Errno::EINVAL)),
    }
}

fn control(thread: &Thread, fd: i32, request: u32, argument: Addr) -> Result {
    let open = thread.files().get(fd)?;
    let switch = |flag| set_flags(fd, &open, flag, if argument.cast::<i32>().read()? == 0 { 0 } else { flag });
    match request {
        ioctl::FIOCLEX | ioctl::FIONCLEX => thread.files().set_close_on_exec(fd, request == ioctl::FIOCLEX).map(|()| 0),
        ioctl::FIONBIO => switch(O_NONBLOCK),
        ioctl::FIOASYNC => switch(FASYNC),
        // Programs try a terminal's requests on any file, to learn whether it is one.
        _ if request >> 8 & 0xff == u32::from(b'T') => open.file.ioctl(&open, request, argument),
        _ => open.file.ioctl(&open, request, argument).map_err(|error| match error {
            Errno::ENOTTY => machine::unsupported(&format!("ioctl {request:#x}"), error),
            _ => error,
        }),
    }
}
