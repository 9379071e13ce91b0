//! Copying a host process, for a program's `fork` or a whole member's.
//!
//! This runs on the home stack and without the baton, so it touches no static and no heap.

use crate::{
    HostError, base, copied_pages,
    host::{self, Result, fixed_fd},
    layout, signals, timer,
};
use core::mem::MaybeUninit;
use linux_raw_sys::general::{
    __NR_clone, __NR_dup3, __NR_mmap, CLONE_PARENT, MAP_FIXED, MAP_NORESERVE, MAP_SHARED, PROT_READ, PROT_WRITE,
    SIGCHLD,
};
use lockstep_device::{
    ClusterPage, Device,
    layout::{ARENA_OFFSET, CONTROL_FD, FORK_FDS, HAS_JOINED, MEMORY_FD, NEW_MEMORY_FD, NEW_STORE_FD, WARP_PAGE_FD},
};
use rustix::{
    fd::{AsRawFd, OwnedFd},
    io::IoSliceMut,
    net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags},
};

pub(crate) enum Side {
    Parent,
    Child,
}

/// Forks this process. The child belongs to the sandbox's init, which watches it.
pub(crate) fn clone_process() -> Result<Side> {
    // SAFETY: the process has one thread, and the child goes on with its own copy of the home stack.
    if unsafe { host::call(__NR_clone, [(CLONE_PARENT | SIGCHLD) as usize]) }? != 0 {
        return Ok(Side::Parent);
    }
    host::private().readings.take();
    host::private().fine_timer.take();
    host::private().has_usage_files.take();
    host::private().copied_pages.end();
    // Neither is inherited, and without dispatch a program's calls would reach the host.
    signals::arm_dispatch()
        .and_then(|()| timer::create())
        .unwrap_or_else(|error| host::exit(error.raw_os_error() as usize));
    Ok(Side::Child)
}

/// Forks this process into the member whose descriptors wait on the control socket.
pub(crate) fn join_new_member() -> Result<Side> {
    [NEW_MEMORY_FD, NEW_STORE_FD].into_iter().for_each(base::free_number);
    let descriptors = receive_descriptors(RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
    copied_pages::prepare();
    let side = clone_process()?;
    host::private().copied_pages.begin();
    if let Side::Child = side {
        adopt(&descriptors).unwrap_or_else(|error| host::exit(error.raw_os_error() as usize));
    }
    Ok(side)
}

/// Takes the agent's descriptors off the control socket, once every process has seen them.
pub(crate) fn discard_descriptors() {
    let _ = receive_descriptors::<0>(RecvFlags::DONTWAIT);
}

pub(crate) fn receive_descriptors<const N: usize>(flags: RecvFlags) -> Result<[OwnedFd; N]> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FORK_FDS.len()))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(fixed_fd(CONTROL_FD), &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    let Some(RecvAncillaryMessage::ScmRights(mut rights)) = control.drain().next() else {
        return Err(HostError::BADF);
    };
    let received = [(); N].map(|()| rights.next());
    if received.iter().any(Option::is_none) {
        return Err(HostError::BADF);
    }
    Ok(received.map(|descriptor| descriptor.expect("each is there")))
}

fn adopt(descriptors: &[OwnedFd; FORK_FDS.len()]) -> Result<()> {
    for (new, number) in descriptors.iter().zip(FORK_FDS) {
        // SAFETY: the number stays open, on a file of the same kind and contents.
        unsafe { host::call(__NR_dup3, [new.as_raw_fd() as usize, number as usize]) }?;
    }
    // SAFETY: the agent copied the memory file while the kernel was parked, as it still is.
    unsafe { map_shared_regions() }?;
    net::send(fixed_fd(CONTROL_FD), &[HAS_JOINED], SendFlags::NOSIGNAL).map(drop)
}

/// Maps the arena, the device and the warp page from their files.
///
/// # Safety
/// The memory file must hold what the statics and the heap hold now.
pub(crate) unsafe fn map_shared_regions() -> Result<()> {
    let regions = [
        (layout::ARENA, layout::ARENA_BYTES, MEMORY_FD, ARENA_OFFSET),
        (layout::DEVICE, size_of::<Device>(), MEMORY_FD, 0),
        (layout::WARP_PAGE, size_of::<ClusterPage>(), WARP_PAGE_FD, 0),
    ];
    let (access, flags) = ((PROT_READ | PROT_WRITE) as usize, (MAP_SHARED | MAP_FIXED | MAP_NORESERVE) as usize);
    for (address, bytes, fd, offset) in regions {
        // SAFETY: each region is replaced by equal contents, as the caller promises.
        unsafe { host::call(__NR_mmap, [address, bytes, access, flags, fd as usize, offset as usize]) }?;
    }
    Ok(())
}
