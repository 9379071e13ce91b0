//! Semaphore sets.

use super::{line::Line, registry::*};
use crate::{
    ns::{IpcNamespace, Pid},
    prelude::*,
    process::Process,
    sched,
    time::{self, Timespec},
};

pub const CALLS: &[Call] = calls![
    __NR_semget => semget,
    __NR_semop => |thread: &Thread, id, operations, count| semtimedop(thread, id, operations, count, Ptr::NULL),
    __NR_semtimedop => semtimedop,
    __NR_semctl => semctl,
];

const IPC_NOWAIT: u16 = 0o4000;
const SEM_UNDO: u16 = 0x1000;
const GETPID: u32 = 11;
const GETVAL: u32 = 12;
const GETALL: u32 = 13;
const GETNCNT: u32 = 14;
const GETZCNT: u32 = 15;
const SETVAL: u32 = 16;
const SETALL: u32 = 17;
const SEM_STAT: u32 = 18;
const SEM_INFO: u32 = 19;
const SEM_STAT_ANY: u32 = 20;
const MAX_VALUE: i32 = 32_767;
/// An operation names its semaphore in 16 bits.
const MAX_SET_LEN: u64 = 1 << 16;

/// Linux's `sembuf`.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
struct Operation {
    index: u16,
    change: i16,
    flags: u16,
}

struct Request {
    operations: Vec<Operation>,
    /// It does more than wait for zero.
    alters: bool,
    /// The operation that holds it up.
    blocker: Cell<Operation>,
}

#[derive(Clone, Default)]
struct Semaphore {
    value: i32,
    last_pid: Pid,
    /// What to add when each of these processes exits.
    undo: BTreeMap<u32, i32>,
}

#[derive(Default)]
pub struct Set {
    semaphores: RefCell<Vec<Semaphore>>,
    waiters: Line<Request, ()>,
    removed: Cell<bool>,
    operated_at: Cell<u64>,
}

impl Set {
    fn len(&self) -> usize {
        self.semaphores.borrow().len()
    }

    /// Does all the operations, or none and returns the first that would have to wait.
    fn try_apply(&self, operations: &[Operation], pid: &Pid) -> Result<Option<Operation>> {
        let mut semaphores = self.semaphores.borrow_mut();
        let mut values = BTreeMap::new();
        for &operation in operations {
            let value = values.entry(operation.index).or_insert(semaphores[usize::from(operation.index)].value);
            *value += i32::from(operation.change);
            match *value {
                ..0 => return Ok(Some(operation)),
                1.. if operation.change == 0 => return Ok(Some(operation)),
                0..=MAX_VALUE => {}
                _ => return Err(Errno::ERANGE),
            }
        }
        for operation in operations {
            let semaphore = &mut semaphores[usize::from(operation.index)];
            (semaphore.value, semaphore.last_pid) = (values[&operation.index], pid.clone());
            if operation.flags & SEM_UNDO != 0 {
                let undo = semaphore.undo.entry(pid.id()).or_default();
                *undo = undo.saturating_sub(operation.change.into());
            }
        }
        self.operated_at.set(date());
        Ok(None)
    }

    /// Completes every waiting call that can be. Those that only wait for zero go first, so that none misses it.
    fn settle(&self) {
        let serve = |alters: bool| {
            self.waiters.serve(|thread, request| (request.alters == alters).then(|| self.attempt(thread, request))?)
        };
        while serve(false) || serve(true) {}
    }

    fn attempt(&self, thread: &Thread, request: &Request) -> Option<Result<()>> {
        if self.removed.get() {
            return Some(Err(Errno::EIDRM));
        }
        match self.try_apply(&request.operations, &thread.process.numbers) {
            Ok(Some(operation)) => {
                request.blocker.set(operation);
                (operation.flags & IPC_NOWAIT != 0).then_some(Err(Errno::EAGAIN))
            }
            outcome => Some(outcome.map(drop)),
        }
    }
}

/// Applies the adjustments that a process asked for with `SEM_UNDO`.
pub fn undo_changes(namespace: &IpcNamespace, process: &Process) {
    for set in namespace.semaphores.all() {
        for semaphore in set.body.semaphores.borrow_mut().iter_mut() {
            if let Some(undo) = semaphore.undo.remove(&process.pid) {
                semaphore.value = semaphore.value.saturating_add(undo).clamp(0, MAX_VALUE);
                semaphore.last_pid = process.numbers.clone();
            }
        }
        set.body.settle();
    }
}

fn semget(thread: &Thread, key: i32, len: i32, flags: u32) -> Result<i32> {
    let IpcNamespace { semaphores: sets, limits, .. } = &*thread.namespaces().ipc;
    let len =
        u64::try_from(len).ok().filter(|&len| len <= limits.set_len.get().min(MAX_SET_LEN)).ok_or(Errno::EINVAL)?
            as usize;
    let in_use: usize = sets.all().iter().map(|set| set.body.len()).sum();
    let make = || match len {
        0 => Err(Errno::EINVAL),
        _ if (in_use + len) as u64 > limits.semaphores.get() => Err(Errno::ENOSPC),
        _ => Ok(Set { semaphores: RefCell::new(vec![Semaphore::default(); len]), ..Set::default() }),
    };
    sets.open(key, flags, |set| len <= set.len(), make)
}

fn semtimedop(thread: &Thread, id: i32, operations: Ptr<Operation>, count: u32, timeout: Ptr<Timespec>) -> Result<()> {
    let operations = match count as usize {
        0 => return Err(Errno::EINVAL),
        count if count as u64 <= thread.namespaces().ipc.limits.operations.get().min(MAX_SET_LEN) => {
            operations.read_vec(count)?
        }
        _ => return Err(Errno::E2BIG),
    };
    let deadline_ns = time::deadline_after(timeout.read_timeout_ns()?);
    let object = thread.namespaces().ipc.semaphores.get(id)?;
    let set = &object.body;
    if operations.iter().any(|operation| usize::from(operation.index) >= set.len()) {
        return Err(Errno::EFBIG);
    }
    let alters = operations.iter().any(|operation| operation.change != 0);
    object.require(if alters { WRITE } else { READ })?;
    let request = Request { blocker: Cell::new(operations[0]), operations, alters };
    match set.waiters.wait(request, || set.settle(), || sched::block(deadline_ns)) {
        Err(Errno::ETIMEDOUT) => Err(Errno::EAGAIN),
        // This call is never restarted.
        Err(Errno::ERESTARTSYS) => Err(Errno::EINTR),
        outcome => outcome,
    }
}

fn assign(object: &Object<Set>, first: usize, values: &[i32], pid: &Pid) -> Result<()> {
    object.require(WRITE)?;
    if values.iter().any(|value| !(0..=MAX_VALUE).contains(value)) {
        return Err(Errno::ERANGE);
    }
    for (semaphore, &value) in object.body.semaphores.borrow_mut()[first..].iter_mut().zip(values) {
        *semaphore = Semaphore { value, last_pid: pid.clone(), undo: BTreeMap::new() };
    }
    object.changed_at.set(date());
    object.body.settle();
    Ok(())
}

fn semctl(thread: &Thread, id: i32, index: u32, command: u32, argument: Addr) -> Result {
    match command {
        IPC_INFO | SEM_INFO => return summarize(&thread.namespaces().ipc, command, argument.cast()),
        IPC_RMID | IPC_SET | IPC_STAT | GETPID..=SEM_STAT_ANY => {}
        _ => return Err(Errno::EINVAL),
    }
    let (object, index, pid) = (thread.namespaces().ipc.semaphores.get(id)?, index as usize, &thread.process.numbers);
    let set = &object.body;
    if matches!(command, IPC_STAT | SEM_STAT | GETPID..=GETZCNT) {
        object.require(READ)?;
    }
    let chosen = || set.semaphores.borrow().get(index).cloned().ok_or(Errno::EINVAL);
    match command {
        GETPID => return Ok(chosen()?.last_pid.number_in(thread.process.pid_namespace()) as usize),
        GETVAL => return Ok(chosen()?.value as usize),
        GETNCNT | GETZCNT => {
            let counts = |blocker: Operation| {
                usize::from(blocker.index) == index && (blocker.change == 0) == (command == GETZCNT)
            };
            return chosen().map(|_| set.waiters.count(|request| counts(request.blocker.get())));
        }
        GETALL => {
            let values: Vec<u16> = set.semaphores.borrow().iter().map(|semaphore| semaphore.value as u16).collect();
            argument.cast().write_slice(&values)?;
        }
        SETVAL => chosen().and_then(|_| assign(&object, index, &[argument.address as i32], pid))?,
        SETALL => {
            let values: Vec<i32> = argument.cast::<u16>().read_vec(set.len())?.into_iter().map(i32::from).collect();
            assign(&object, 0, &values, pid)?;
        }
        IPC_STAT | SEM_STAT | SEM_STAT_ANY => {
            let permissions = argument.cast::<Permissions>();
            permissions.write(&object.permissions.get())?;
            let rest = [set.operated_at.get(), 0, object.changed_at.get(), 0, set.len() as u64, 0, 0];
            permissions.at(1).cast().write(&rest)?;
            return Ok(if command == IPC_STAT { 0 } else { id as usize });
        }
        IPC_SET => object.set_permissions(argument.cast())?,
        _ => {
            object.require_owner()?;
            set.removed.set(true);
            set.settle();
            thread.namespaces().ipc.semaphores.retain(|other| !other.body.removed.get());
        }
    }
    Ok(0)
}

/// Fills Linux's `seminfo` with the limits, and for `SEM_INFO` with what is in use.
fn summarize(namespace: &IpcNamespace, command: u32, to: Ptr<[u32; 10]>) -> Result {
    let (sets, value) = (&namespace.semaphores, MAX_VALUE as usize);
    let (all, [set_len, most, operations, most_sets]) =
        (sets.all(), namespace.semaphore_limits().map(|it| it.get() as usize));
    let [used, total] =
        if command == SEM_INFO { [all.len(), all.iter().map(|set| set.body.len()).sum()] } else { [20, value] };
    let info = [most, most_sets, most, most, set_len, operations, operations, used, value, total];
    to.write(&info.map(|figure| figure as u32)).and(Ok(sets.highest_id()))
}

/// `/proc/sysvipc/sem`.
pub fn table(thread: &Thread) -> String {
    thread.namespaces().ipc.semaphores.table("key semid perms nsems uid gid cuid cgid otime ctime", |set| {
        (vec![set.body.len() as u64], vec![set.body.operated_at.get(), set.changed_at.get()])
    })
}
