//! Shared memory segments. Each is a memory file, and to attach one is to map it.

use super::registry::*;
use crate::{
    file::OpenFile,
    fs,
    mm::{AddressSpace, Extent, Mapping, Placement, Region, page_ceil, page_floor},
    ns::{IpcNamespace, Pid},
    prelude::*,
};
use linux_raw_sys::general::{PROT_EXEC, PROT_READ, PROT_WRITE};

pub const CALLS: &[Call] =
    calls![__NR_shmget => shmget, __NR_shmat => shmat, __NR_shmdt => shmdt, __NR_shmctl => shmctl];

const SHM_RDONLY: u32 = 0o10000;
const SHM_RND: u32 = 0o20000;
const SHM_REMAP: u32 = 0o40000;
const SHM_EXEC: u32 = 0o100000;
const SHM_HUGETLB: u32 = 0o4000;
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

/// The segments, without those that were removed and are no longer attached.
fn segments(namespace: &IpcNamespace) -> &Registry<Segment> {
    let is_in_use = |it: &Object<Segment>| it.permissions.get().mode & SHM_DEST == 0 || it.body.attachments() > 0;
    namespace.segments.retain(is_in_use);
    &namespace.segments
}

fn shmget(thread: &Thread, key: i32, size: usize, flags: u32) -> Result<i32> {
    let make = || {
        if size == 0 || size as u64 > Extent::BYTES {
            return Err(Errno::EINVAL);
        }
        if flags & SHM_HUGETLB != 0 {
            return Err(Errno::ENOMEM);
        }
        let file = fs::open_memory_file(format!("SYSV{key:08x}").as_bytes(), 0o600, 0, size as u64)?;
        let (creator_pid, last_pid) = (thread.process.numbers.clone(), RefCell::default());
        Ok(Segment { file, size, creator_pid, last_pid, attached_at: Cell::new(0), detached_at: Cell::new(0) })
    };
    segments(&thread.namespaces().ipc).open(key, flags, |segment| size <= segment.size, make)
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
    let start = match AddressSpace::current().map(Mapping { may_write: !has(SHM_RDONLY), ..mapping }) {
        Err(Errno::EEXIST) => Err(Errno::EINVAL),
        outcome => outcome,
    }?;
    segment.last_pid.replace(thread.process.numbers.clone());
    segment.attached_at.set(date());
    Ok(start)
}

fn shmdt(thread: &Thread, address: usize) -> Result<()> {
    let space = AddressSpace::current();
    let first = space.region_at(address).filter(|region| region.start == address && region.offset == 0);
    let object = first
        .and_then(|first| thread.namespaces().ipc.segments.all().into_iter().find(|object| object.body.backs(&first)));
    let segment = &object.as_ref().ok_or(Errno::EINVAL)?.body;
    let whole = address..address + page_ceil(segment.size);
    for region in space.regions().into_iter().filter(|region| whole.contains(&region.start) && segment.backs(region)) {
        space.unmap(region.start..region.end)?;
    }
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
            let most = MAX_OBJECTS as u64;
            let limits = [Extent::BYTES, 1, most, most, most * Extent::BYTES / PAGE as u64, 0, 0, 0, 0];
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
