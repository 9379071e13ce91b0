//! Shared memory segments. Each is a memory file, and to attach one is to map it.

use super::registry::*;
use crate::{
    file::OpenFile,
    fs,
    mm::{self, AddressSpace, Extent, Mapping, Placement, Region, page_floor},
    ns::{IpcNamespace, Pid},
    prelude::*,
};
use linux_raw_sys::general::{CAP_IPC_LOCK, PROT_EXEC, PROT_READ, PROT_WRITE, RLIMIT_MEMLOCK};

pub const CALLS: &[Call] =
    calls![__NR_shmget => shmget, __NR_shmat => shmat, __NR_shmdt => shmdt, __NR_shmctl => shmctl];

const SHM_RDONLY: u32 = 0o10000;
const SHM_RND: u32 = 0o20000;
const SHM_REMAP: u32 = 0o40000;
const SHM_EXEC: u32 = 0o100000;
const SHM_HUGETLB: u32 = 0o4000;
const SHM_NORESERVE: u32 = 0o10000;
/// In the mode: the segment goes when its last attachment does.
const SHM_DEST: u32 = 0o1000;
const SHM_LOCKED: u32 = 0o2000;
const SHM_LOCK: u32 = 11;
const SHM_UNLOCK: u32 = 12;
const SHM_STAT: u32 = 13;
const SHM_INFO: u32 = 14;
const SHM_STAT_ANY: u32 = 15;

pub struct Segment {
    file: Rc<OpenFile>,
    size: usize,
    creator_pid: Pid,
    last_pid: RefCell<Pid>,
    attached_at: Cell<u64>,
    detached_at: Cell<u64>,
    /// It has been attached since `shm_rmid_forced` was last written.
    was_attached: Cell<bool>,
}

/// Linux's `shmid64_ds`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Status {
    permissions: Permissions,
    size: usize,
    times: [u64; 3],
    pids: [u32; 2],
    attachments: usize,
    unused: [u64; 2],
}

impl Segment {
    /// Each mapping holds the file, so forks, exits and `munmap` need no hooks to be counted.
    fn attachments(&self) -> usize {
        Rc::strong_count(&self.file) - 1
    }

    fn stored_bytes(&self) -> u64 {
        self.file.file.stat().map_or(0, |stat| stat.blocks * 512)
    }

    fn backs(&self, region: &Region) -> bool {
        region.file.as_ref().is_some_and(|file| Rc::ptr_eq(file, &self.file))
    }
}

/// The segments, without those that are due for removal and are no longer attached.
fn segments(namespace: &IpcNamespace) -> &Registry<Segment> {
    let is_abandoned = |segment: &Segment| {
        segment.was_attached.get() || segment.creator_pid.thread().is_none_or(|creator| !creator.process.is_alive())
    };
    namespace.segments.retain(|Object { permissions, body, .. }| {
        let is_due =
            permissions.get().mode & SHM_DEST != 0 || namespace.limits.forces_removal.get() && is_abandoned(body);
        !is_due || body.attachments() > 0
    });
    &namespace.segments
}

/// Sets `shm_rmid_forced`.
pub fn force_removal(namespace: &IpcNamespace, is_forced: bool) {
    segments(namespace).all().iter().for_each(|it| it.body.was_attached.set(it.body.attachments() > 0));
    namespace.limits.forces_removal.set(is_forced);
    segments(namespace);
}

fn shmget(thread: &Thread, key: i32, size: usize, flags: u32) -> Result<i32> {
    let namespace = &thread.namespaces().ipc;
    let pages_in_use: usize = segments(namespace).all().iter().map(|it| it.body.size.div_ceil(PAGE)).sum();
    let make = || {
        if size == 0 || size as u64 > Extent::BYTES.min(namespace.limits.segment_bytes.get()) {
            return Err(Errno::EINVAL);
        }
        if (pages_in_use + size.div_ceil(PAGE)) as u64 > namespace.limits.segment_pages.get() {
            return Err(Errno::ENOSPC);
        }
        if flags & SHM_HUGETLB != 0 || flags & SHM_NORESERVE == 0 && mm::is_past_all_memory(size) {
            return Err(Errno::ENOMEM);
        }
        let file = fs::open_memory_file(format!("SYSV{key:08x}").as_bytes(), 0o600, 0, size as u64)?;
        let (last_pid, attached_at, detached_at, was_attached) = Default::default();
        Ok(Segment {
            file,
            size,
            creator_pid: thread.process.numbers.clone(),
            last_pid,
            attached_at,
            detached_at,
            was_attached,
        })
    };
    namespace.segments.open(key, flags, |segment| size <= segment.size, make)
}

fn shmat(thread: &Thread, id: i32, address: usize, flags: u32) -> Result {
    let (object, has) = (segments(&thread.namespaces().ipc).get(id)?, |flag: u32| flags & flag != 0);
    object.require(if has(SHM_RDONLY) { READ } else { READ | WRITE })?;
    let placement = match page_floor(address) {
        start if start != address && !has(SHM_RND) => return Err(Errno::EINVAL),
        0 if has(SHM_REMAP) => return Err(Errno::EINVAL),
        0 => Placement::Near(0),
        start if has(SHM_REMAP) => Placement::Replace(start),
        start => Placement::Exactly(start),
    };
    let protection =
        PROT_READ | if has(SHM_RDONLY) { 0 } else { PROT_WRITE } | if has(SHM_EXEC) { PROT_EXEC } else { 0 };
    let segment = &object.body;
    let mapping = Mapping::anonymous(placement, segment.size, protection).of_file(&segment.file, 0, true)?;
    let space = AddressSpace::current();
    let start = match space.map(Mapping { may_write: !has(SHM_RDONLY), ..mapping }) {
        Err(Errno::EEXIST) => Err(Errno::EINVAL),
        outcome => outcome,
    }?;
    space.fit_stack();
    segment.last_pid.replace(thread.process.numbers.clone());
    segment.attached_at.set(date());
    segment.was_attached.set(true);
    Ok(start)
}

fn shmdt(thread: &Thread, address: usize) -> Result<()> {
    let space = AddressSpace::current();
    // Any part of the attachment may have been unmapped, the first page too.
    let mut parts = space.regions();
    parts.retain(|region| {
        address.is_multiple_of(PAGE) && region.start.checked_sub(address) == Some(region.offset as usize)
    });
    let objects = thread.namespaces().ipc.segments.all();
    let object = parts.iter().find_map(|part| objects.iter().find(|object| object.body.backs(part)));
    let segment = &object.ok_or(Errno::EINVAL)?.body;
    for region in parts.into_iter().filter(|region| segment.backs(region)) {
        space.before_release(&(region.start..region.end));
        space.unmap(region.start..region.end)?;
    }
    space.fit_stack();
    segment.last_pid.replace(thread.process.numbers.clone());
    segment.detached_at.set(date());
    segments(&thread.namespaces().ipc);
    Ok(())
}

fn status(thread: &Thread, object: &Object<Segment>) -> Status {
    let segment = &object.body;
    Status {
        permissions: object.permissions.get(),
        size: segment.size,
        times: [&segment.attached_at, &segment.detached_at, &object.changed_at].map(Cell::get),
        pids: [&segment.creator_pid, &segment.last_pid.borrow()]
            .map(|pid| pid.number_in(thread.process.pid_namespace())),
        attachments: segment.attachments(),
        unused: [0; 2],
    }
}

fn shmctl(thread: &Thread, id: i32, command: u32, argument: Addr) -> Result {
    let namespace = &thread.namespaces().ipc;
    let all = segments(namespace);
    match command {
        IPC_INFO => {
            let (most, limits) = (all.most.get(), &namespace.limits);
            let limits = [limits.segment_bytes.get(), 1, most, most, limits.segment_pages.get(), 0, 0, 0, 0];
            argument.cast().write(&limits).and(Ok(all.highest_id()))
        }
        SHM_INFO => {
            let pages =
                |bytes: fn(&Segment) -> u64| all.all().iter().map(|it| bytes(&it.body).div_ceil(PAGE as u64)).sum();
            let usage = [all.all().len() as u64, pages(|it| it.size as u64), pages(Segment::stored_bytes), 0, 0, 0];
            argument.cast().write(&usage).and(Ok(all.highest_id()))
        }
        IPC_STAT | SHM_STAT | SHM_STAT_ANY => {
            let object = all.get_to_read(id, command == SHM_STAT_ANY)?;
            argument.cast().write(&status(thread, &object)).and(Ok(if command == IPC_STAT { 0 } else { id as usize }))
        }
        IPC_SET => all.get(id)?.set_permissions(argument.cast()).and(Ok(0)),
        IPC_RMID | SHM_LOCK | SHM_UNLOCK => {
            let object = all.get(id)?;
            object.require_owner()?;
            let mut permissions = object.permissions.get();
            match command {
                IPC_RMID => (permissions.key, permissions.mode) = (IPC_PRIVATE, permissions.mode | SHM_DEST),
                SHM_LOCK
                    if thread.process.limit(RLIMIT_MEMLOCK).soft == 0 && !thread.credentials().can(CAP_IPC_LOCK) =>
                {
                    return Err(Errno::EPERM);
                }
                // Nothing is ever swapped out, so the mark is all that there is to a lock.
                SHM_LOCK => permissions.mode |= SHM_LOCKED,
                _ => permissions.mode &= !SHM_LOCKED,
            }
            object.permissions.set(permissions);
            segments(namespace);
            Ok(0)
        }
        _ => Err(Errno::EINVAL),
    }
}

/// `/proc/sysvipc/shm`.
pub fn table(thread: &Thread) -> String {
    let heading = "key shmid perms size cpid lpid nattch uid gid cuid cgid atime dtime ctime rss swap";
    segments(&thread.namespaces().ipc).table(heading, |object| {
        let Status { size, pids: [creator, last], attachments, times, .. } = status(thread, object);
        (
            vec![size as u64, creator.into(), last.into(), attachments as u64],
            [&times[..], &[object.body.stored_bytes(), 0]].concat(),
        )
    })
}
