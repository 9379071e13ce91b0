//! A process's descriptors.

use super::OpenFile;
use crate::{machine, prelude::*, process, system::tuned, vfs};
use linux_raw_sys::general::{CAP_SYS_ADMIN, O_PATH};

/// A table has a slot for each lower number, and a longer one might not fit the kernel's heap.
const MOST_SLOTS: usize = 1 << 22;

#[derive(Clone)]
pub struct Descriptor {
    pub open: Rc<OpenFile>,
    pub close_on_exec: bool,
}

/// Files are dropped with no borrow held, since closing one can wake or close others.
pub struct FdTable {
    /// It counts up, so an order by it is the same in a replay.
    pub id: u64,
    slots: RefCell<Vec<Option<Descriptor>>>,
    /// No slot below this is free.
    lowest_free: Cell<usize>,
    /// The soft `RLIMIT_NOFILE`.
    pub limit: Cell<usize>,
}

fn new_id() -> u64 {
    static LAST: Global<Cell<u64>> = Global::new(Cell::new(0));
    LAST.update(|last| last + 1);
    LAST.get()
}

fn require_within_file_max(count: u64) -> Result<()> {
    let is_bound = || process::try_current().is_some_and(|thread| !thread.credentials().can(CAP_SYS_ADMIN));
    if count > tuned(|it| &it.file_max) && is_bound() { Err(Errno::ENFILE) } else { Ok(()) }
}

impl FdTable {
    pub fn new(limit: usize) -> Rc<Self> {
        Rc::new(Self { id: new_id(), slots: RefCell::default(), lowest_free: Cell::new(0), limit: Cell::new(limit) })
    }

    /// A separate table with the same open files.
    pub fn duplicate(&self) -> Rc<Self> {
        Rc::new(Self {
            id: new_id(),
            slots: self.slots.clone(),
            lowest_free: self.lowest_free.clone(),
            limit: self.limit.clone(),
        })
    }

    /// The descriptor, even one opened with `O_PATH`.
    pub fn descriptor(&self, fd: i32) -> Result<Descriptor> {
        self.slots.borrow().get(fd as usize).cloned().flatten().ok_or(Errno::EBADF)
    }

    /// The open file, unless it was opened with `O_PATH`.
    pub fn get(&self, fd: i32) -> Result<Rc<OpenFile>> {
        Some(self.descriptor(fd)?.open).filter(|open| !open.has_flag(O_PATH)).ok_or(Errno::EBADF)
    }

    /// Fails if no number is free. A call asks first if it would otherwise do something that cannot be undone.
    pub fn require_room(&self) -> Result<()> {
        self.first_free(0).and(require_within_file_max(super::open_count() + 1))
    }

    fn first_free(&self, least: usize) -> Result {
        let is_free = |fd: &usize| self.slots.borrow().get(*fd).is_none_or(Option::is_none);
        (least.max(self.lowest_free.get())..self.limit.get()).find(is_free).ok_or(Errno::EMFILE)
    }

    /// Gives a file the lowest free number.
    pub fn install(&self, open: Rc<OpenFile>, close_on_exec: bool) -> Result<i32> {
        if Rc::strong_count(&open) == 1 {
            require_within_file_max(super::open_count())?;
        }
        self.install_from(0, open, close_on_exec)
    }

    /// Gives a file the lowest free number that is at least `least`.
    pub fn install_from(&self, least: usize, open: Rc<OpenFile>, close_on_exec: bool) -> Result<i32> {
        let fd = self.first_free(least)?;
        if least <= self.lowest_free.get() {
            self.lowest_free.set(fd + 1);
        }
        self.install_at(fd as i32, open, close_on_exec)
    }

    /// Gives a file this number, closing whatever had it.
    pub fn install_at(&self, fd: i32, open: Rc<OpenFile>, close_on_exec: bool) -> Result<i32> {
        let index = usize::try_from(fd).ok().filter(|&index| index < self.limit.get()).ok_or(Errno::EBADF)?;
        if index >= MOST_SLOTS {
            return Err(machine::unsupported("a descriptor above four million", Errno::ENOMEM));
        }
        let mut slots = self.slots.borrow_mut();
        if slots.len() <= index {
            slots.resize(index + 1, None);
        }
        let replaced = slots[index].replace(Descriptor { open, close_on_exec });
        drop(slots);
        replaced.into_iter().for_each(|old| vfs::descriptor_closed(&old.open, self));
        Ok(fd)
    }

    pub fn set_close_on_exec(&self, fd: i32, close_on_exec: bool) -> Result<()> {
        let mut slots = self.slots.borrow_mut();
        slots.get_mut(fd as usize).and_then(Option::as_mut).ok_or(Errno::EBADF)?.close_on_exec = close_on_exec;
        Ok(())
    }

    pub fn close(&self, fd: i32) -> Result<()> {
        let closed = self.slots.borrow_mut().get_mut(fd as usize).and_then(Option::take).ok_or(Errno::EBADF)?;
        self.lowest_free.update(|lowest| lowest.min(fd as usize));
        vfs::descriptor_closed(&closed.open, self);
        Ok(())
    }

    /// The numbers in use, in order.
    pub fn numbers(&self) -> Vec<i32> {
        (0..).zip(self.slots.borrow().iter()).filter(|(_, slot)| slot.is_some()).map(|(fd, _)| fd).collect()
    }

    /// Closes what an `execve` closes.
    pub fn close_for_exec(&self) {
        for fd in self.numbers() {
            if self.descriptor(fd).is_ok_and(|descriptor| descriptor.close_on_exec) {
                let _ = self.close(fd);
            }
        }
    }
}

impl Drop for FdTable {
    fn drop(&mut self) {
        for fd in self.numbers() {
            let _ = self.close(fd);
        }
    }
}
