//! `/dev/watchdog`, as Linux's softdog with its defaults. It resets the member unless it is fed in time.

use crate::{
    file::{File, OpenFile, Stat, anonymous_stat},
    machine,
    prelude::*,
    sched::Timer,
    time::{SECOND_NS, deadline_after},
};
use linux_raw_sys::ioctl::{
    WDIOC_GETBOOTSTATUS, WDIOC_GETPRETIMEOUT, WDIOC_GETSTATUS, WDIOC_GETSUPPORT, WDIOC_GETTIMELEFT, WDIOC_GETTIMEOUT,
    WDIOC_KEEPALIVE, WDIOC_SETOPTIONS, WDIOC_SETPRETIMEOUT, WDIOC_SETTIMEOUT,
};

const DEFAULT_TIMEOUT_S: u32 = 60;
const WDIOF_SETTIMEOUT: u32 = 0x80;
const WDIOF_MAGICCLOSE: u32 = 0x100;
const WDIOF_PRETIMEOUT: u32 = 0x200;
const WDIOF_KEEPALIVEPING: u32 = 0x8000;
const WDIOS_DISABLECARD: u32 = 1;
const WDIOS_ENABLECARD: u32 = 2;

struct Watchdog {
    timer: Timer,
    timeout_s: Cell<u32>,
    is_running: Cell<bool>,
    is_open: Cell<bool>,
    /// It has been fed since its status was last read.
    was_fed: Cell<bool>,
    /// The latest write had a `V`, so closing stops it.
    may_stop: Cell<bool>,
}

/// From its first opening until the power goes.
static WATCHDOG: Global<RefCell<Option<Rc<Watchdog>>>> = Global::new(RefCell::new(None));

struct Opened(Rc<Watchdog>);

pub fn power_off() {
    WATCHDOG.take().inspect(|watchdog| watchdog.set_running(false));
}

pub(super) fn open() -> Result<Rc<dyn File>> {
    let new = || {
        let (is_running, is_open, was_fed, may_stop) = Default::default();
        let timer = Timer::new(|| machine::fence(true, "its watchdog"));
        Rc::new(Watchdog { timer, timeout_s: DEFAULT_TIMEOUT_S.into(), is_running, is_open, was_fed, may_stop })
    };
    let watchdog = WATCHDOG.borrow_mut().get_or_insert_with(new).clone();
    if watchdog.is_open.replace(true) {
        return Err(Errno::EBUSY);
    }
    watchdog.set_running(true);
    Ok(Rc::new(Opened(watchdog)))
}

impl Watchdog {
    fn set_running(&self, runs: bool) {
        match (self.is_running.replace(runs), runs) {
            (false, true) => self.feed(),
            (_, false) => self.timer.cancel(),
            (true, true) => {}
        }
    }

    fn feed(&self) {
        if self.is_running.get() {
            self.was_fed.set(true);
            self.timer.set(deadline_after(u64::from(self.timeout_s.get()) * SECOND_NS));
        }
    }

    fn status(&self) -> u32 {
        u32::from(self.was_fed.take()) * WDIOF_KEEPALIVEPING
            + u32::from(self.may_stop.get()) * WDIOF_MAGICCLOSE
            + WDIOF_PRETIMEOUT
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        self.0.is_open.set(false);
        if self.0.may_stop.take() { self.0.set_running(false) } else { self.0.feed() }
    }
}

/// Linux's `struct watchdog_info`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Support {
    options: u32,
    firmware_version: u32,
    identity: [u8; 17],
    padding: [u8; 15],
}

impl File for Opened {
    fn write(&self, _: &OpenFile, _: Option<u64>, from: &mut Reader) -> Result {
        let bytes = from.read_vec(PAGE)?;
        if !bytes.is_empty() {
            self.0.may_stop.set(bytes.contains(&b'V'));
            self.0.feed();
        }
        Ok(bytes.len())
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        let (watchdog, number) = (&self.0, argument.cast::<u32>());
        match request {
            WDIOC_GETSUPPORT => argument.cast().write(&Support {
                options: WDIOF_SETTIMEOUT | WDIOF_MAGICCLOSE | WDIOF_KEEPALIVEPING,
                firmware_version: 0,
                identity: *b"Software Watchdog",
                padding: [0; 15],
            })?,
            WDIOC_GETSTATUS => number.write(&watchdog.status())?,
            WDIOC_GETBOOTSTATUS | WDIOC_GETPRETIMEOUT => number.write(&0)?,
            WDIOC_GETTIMEOUT => number.write(&watchdog.timeout_s.get())?,
            WDIOC_KEEPALIVE => watchdog.feed(),
            WDIOC_SETOPTIONS => match number.read()? & (WDIOS_DISABLECARD | WDIOS_ENABLECARD) {
                0 => return Err(Errno::ENOTTY),
                options => watchdog.set_running(options == WDIOS_ENABLECARD),
            },
            WDIOC_SETTIMEOUT => {
                let timeout_s @ 1..=65_535 = number.read()? else { return Err(Errno::EINVAL) };
                watchdog.timeout_s.set(timeout_s);
                watchdog.feed();
            }
            WDIOC_GETTIMELEFT => return Err(Errno::EOPNOTSUPP),
            WDIOC_SETPRETIMEOUT => return Err(machine::unsupported("a watchdog's pretimeout", Errno::EOPNOTSUPP)),
            _ => return Err(Errno::ENOTTY),
        }
        Ok(0)
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"/dev/watchdog".into()
    }
}
