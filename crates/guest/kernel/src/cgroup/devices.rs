//! The filters that say which devices a group's processes may open or make.

use super::{Cgroup, bpf::Filter};
use crate::{prelude::*, process};
use bitflags::bitflags;
use linux_raw_sys::general::{S_IFBLK, S_IFCHR, S_IFMT};

/// Linux's `bpf_cgroup_dev_ctx`: the access and the kind of device, and its major and minor numbers.
pub(super) type Context = [u32; 3];

const MAX_FILTERS: usize = 64;

bitflags! {
    pub struct DeviceAccess: u32 {
        const MAKE = 1;
        const READ = 2;
        const WRITE = 4;
    }
}

/// What a group's filters mean for those below it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Mode {
    /// They can have none of their own.
    #[default]
    Sole,
    /// Theirs replace it.
    Overridable,
    /// All must allow.
    Stacked,
}

#[derive(Default)]
pub(super) struct Filters {
    pub mode: Cell<Mode>,
    pub attached: RefCell<Vec<Rc<Filter>>>,
}

impl Filters {
    pub fn clear(&self) {
        self.attached.take();
        self.mode.take();
    }

    fn is_empty(&self) -> bool {
        self.attached.borrow().is_empty()
    }

    fn position(&self, filter: &Rc<Filter>) -> Option<usize> {
        self.attached.borrow().iter().position(|other| Rc::ptr_eq(other, filter))
    }

    pub fn detach(&self, filter: Option<&Rc<Filter>>) -> Result<()> {
        let at = match self.mode.get() {
            _ if self.is_empty() => return Err(Errno::ENOENT),
            Mode::Stacked => self.position(filter.ok_or(Errno::EINVAL)?).ok_or(Errno::ENOENT)?,
            _ => 0,
        };
        self.attached.borrow_mut().remove(at);
        if self.is_empty() {
            self.clear();
        }
        Ok(())
    }
}

impl Cgroup {
    pub(super) fn attach_filter(&self, filter: Rc<Filter>, mode: Mode, replaced: Option<&Rc<Filter>>) -> Result<()> {
        let (own, above) = (&self.devices, self.ancestry().skip(1).find(|group| !group.devices.is_empty()));
        if above.is_some_and(|group| group.devices.mode.get() == Mode::Sole)
            || !own.is_empty() && own.mode.get() != mode
        {
            return Err(Errno::EPERM);
        }
        if own.attached.borrow().len() >= MAX_FILTERS {
            return Err(Errno::E2BIG);
        }
        let len = own.attached.borrow().len();
        let place = match replaced {
            _ if mode != Mode::Stacked => 0..len,
            _ if own.position(&filter).is_some() && replaced.is_none_or(|old| !Rc::ptr_eq(old, &filter)) => {
                return Err(Errno::EINVAL);
            }
            Some(old) => own.position(old).map(|at| at..at + 1).ok_or(Errno::ENOENT)?,
            None => len..len,
        };
        own.attached.borrow_mut().splice(place, [filter]);
        own.mode.set(mode);
        Ok(())
    }

    /// The nearest filters, and all stacked ones above them.
    pub(super) fn effective_filters(&self) -> Vec<Rc<Filter>> {
        let levels = self.ancestry().map(|group| &group.devices).filter(|filters| !filters.is_empty()).enumerate();
        let in_force = levels.filter(|(index, filters)| *index == 0 || filters.mode.get() == Mode::Stacked);
        in_force.flat_map(|(_, filters)| filters.attached.borrow().clone()).collect()
    }
}

/// Asks the running thread's filters about a node with this mode and device number, if it is a device's.
pub fn require_device(mode: u32, device: u64, access: DeviceAccess) -> Result<()> {
    let kind = match mode & S_IFMT {
        S_IFBLK => 1,
        // Zero is the whiteout of an overlay.
        S_IFCHR if device != 0 => 2,
        _ => return Ok(()),
    };
    let [major, minor] = crate::fs::dev::major_and_minor(device);
    let context: Context = [access.bits() << 16 | kind, major, minor];
    let filters = process::try_current().map(|thread| thread.process.cgroup().effective_filters()).unwrap_or_default();
    if filters.iter().all(|filter| filter.program.run(context.as_bytes())) { Ok(()) } else { Err(Errno::EPERM) }
}
