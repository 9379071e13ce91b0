//! Pseudo-terminals.

mod control;
mod discipline;

pub use control::answer_as_terminal;

use crate::{
    file::{File, OpenFile, Stat, no_offset},
    fs::TerminalName,
    prelude::*,
    process,
    sched::{Events, NEVER, WaitQueue},
    signal, time,
};
use discipline::Discipline;
use linux_raw_sys::general::{O_ACCMODE, O_NOCTTY, O_WRONLY, S_IFCHR, SIGCONT, SIGHUP, SIGTTIN, SIGTTOU, TOSTOP};

/// The terminals whose master is open, by the number of the inode that names each.
static TERMINALS: Global<RefCell<BTreeMap<u64, Rc<Terminal>>>> = Global::new(RefCell::new(BTreeMap::new()));

/// By session, the foreground group of a terminal that was closed. It is hung up on when the leader exits.
static LEFT_BEHIND: Global<RefCell<BTreeMap<u32, u32>>> = Global::new(RefCell::new(BTreeMap::new()));

/// What Linux's buffers hold before the line discipline.
const MAX_TYPED_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Terminal {
    /// Input for which the discipline has no room yet.
    typed: RefCell<VecDeque<u8>>,
    discipline: RefCell<Discipline>,
    /// Linux's `winsize`.
    size: Cell<[u16; 4]>,
    is_unlocked: Cell<bool>,
    is_hung_up: Cell<bool>,
    /// How many slaves are open, once one has been.
    slaves: Cell<Option<usize>>,
    /// The session whose controlling terminal this is, or zero.
    session: Cell<u32>,
    foreground: Cell<u32>,
    /// For both ends.
    queue: WaitQueue,
}

struct End {
    terminal: Rc<Terminal>,
    /// Only the master holds it.
    name: Option<TerminalName>,
}

impl Terminal {
    fn signal_foreground(&self, signal: u32) {
        if self.foreground.get() != 0 {
            signal::send_to_group(self.foreground.get(), signal);
        }
    }

    fn changed(&self) {
        self.feed();
        self.queue.notify(Events::IN | Events::OUT);
    }

    /// Gives the discipline what it has room for, and says whether that was anything.
    fn feed(&self) -> bool {
        let before = self.typed.borrow().len();
        let next = || self.typed.borrow_mut().pop_front_if(|_| self.discipline.borrow().accepts_input());
        while let Some(byte) = next() {
            let signal = self.discipline.borrow_mut().press(byte);
            signal.into_iter().for_each(|signal| self.signal_foreground(signal));
        }
        self.typed.borrow().len() < before
    }

    /// Becomes the controlling terminal of the caller's session, if it leads one that has none.
    fn attach(&self) -> Result<()> {
        let process = &process::current().process;
        if process.pid != process.session() || self.session.get() != 0 || of_session(process.session()).is_some() {
            return Err(Errno::EPERM);
        }
        LEFT_BEHIND.borrow_mut().remove(&process.session());
        self.session.set(process.session());
        self.foreground.set(process.group());
        Ok(())
    }

    fn controls(&self, process: &process::Process) -> bool {
        self.session.get() == process.session() && process.options.session_without_terminal.get() != process.session()
    }

    /// Stops a job that uses its controlling terminal from the background. The call is then tried again.
    fn require_foreground(&self, signal: u32) -> Result<()> {
        let thread = process::current();
        let (process, group) = (&thread.process, thread.process.group());
        if !self.controls(process) || self.foreground.get() == group {
            return Ok(());
        }
        match (thread.signals.blocked() | process.signals.ignored()).has(signal) {
            true if signal == SIGTTOU => Ok(()),
            false if !process::is_orphaned(group) => {
                signal::send_to_group(group, signal);
                Err(Errno::ERESTARTSYS)
            }
            _ => Err(Errno::EIO),
        }
    }

    fn detach(&self) {
        self.session.set(0);
        hang_up(self.foreground.take());
    }

    fn open_slave(self: Rc<Self>, flags: u32) -> Result<Rc<dyn File>> {
        if !self.is_unlocked.get() {
            return Err(Errno::EIO);
        }
        if flags & O_NOCTTY == 0 && flags & O_ACCMODE != O_WRONLY {
            let _ = self.attach();
        }
        self.slaves.set(Some(self.slaves.get().unwrap_or(0) + 1));
        Ok(Rc::new(End { terminal: self, name: None }))
    }

    fn read_output(&self, to: &mut Writer) -> Result {
        let output = &mut self.discipline.borrow_mut().output;
        if output.is_empty() {
            return Err(if self.slaves.get() == Some(0) { Errno::EIO } else { Errno::EAGAIN });
        }
        to.write(output.make_contiguous()).inspect(|&len| drop(output.drain(..len)))
    }

    /// Follows `VMIN` and `VTIME` outside canonical mode.
    fn read_input(&self, to: &mut Writer, mut deadline_ns: u64) -> Result {
        if self.is_hung_up.get() {
            return Ok(0);
        }
        let (minimum, timer_ns) = self.discipline.borrow().minimum_and_timer().unwrap_or((1, 0));
        if minimum == 0 && (deadline_ns == NEVER || timer_ns == 0) {
            deadline_ns = time::deadline_after(timer_ns);
        }
        let mut done = 0;
        loop {
            let attempt = || {
                self.require_foreground(SIGTTIN)?;
                // Only a read that the hang-up cuts short fails.
                if self.is_hung_up.get() { Err(Errno::EIO) } else { self.discipline.borrow_mut().read(to) }
            };
            let read = self.queue.retry(Events::IN, deadline_ns, attempt);
            if self.feed() {
                self.changed();
            }
            match read {
                Ok(0) => return Ok(done),
                Ok(len) => done += len,
                Err(Errno::EAGAIN) if deadline_ns != 0 => return Ok(done),
                Err(error) => return if done > 0 { Ok(done) } else { Err(error) },
            }
            if done >= minimum || to.remaining() == 0 {
                return Ok(done);
            }
            if timer_ns > 0 && deadline_ns != 0 {
                deadline_ns = time::deadline_after(timer_ns);
            }
        }
    }
}

impl End {
    fn is_master(&self) -> bool {
        self.name.is_some()
    }

    fn is_writable(&self) -> bool {
        let Terminal { typed, discipline, .. } = &*self.terminal;
        if self.is_master() { typed.borrow().len() < MAX_TYPED_BYTES } else { discipline.borrow().accepts_output() }
    }

    /// Writes as much as there is room for.
    fn put(&self, from: &mut Reader) -> Result<()> {
        let terminal = &self.terminal;
        if terminal.is_hung_up.get() {
            return Err(Errno::EIO);
        }
        if !self.is_master() && terminal.discipline.borrow().has(TOSTOP) {
            terminal.require_foreground(SIGTTOU)?;
        }
        if !self.is_writable() {
            return Err(Errno::EAGAIN);
        }
        let bytes = from.read_vec(256)?;
        if self.is_master() {
            terminal.typed.borrow_mut().extend(bytes);
        } else {
            bytes.into_iter().for_each(|byte| terminal.discipline.borrow_mut().print(byte));
        }
        terminal.changed();
        Ok(())
    }
}

impl File for End {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        no_offset(offset)?;
        let terminal = &self.terminal;
        let outcome = match self.is_master() {
            _ if to.remaining() == 0 => Ok(0),
            true => terminal.queue.retry(Events::IN, open.deadline_ns(), || terminal.read_output(to)),
            false => terminal.read_input(to, open.deadline_ns()),
        };
        outcome.inspect(|_| terminal.queue.notify(Events::OUT))
    }

    fn write(&self, open: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        no_offset(offset)?;
        if self.terminal.is_hung_up.get() {
            return Err(Errno::EIO);
        }
        let total = from.remaining();
        while from.remaining() > 0 {
            match self.terminal.queue.retry(Events::OUT, open.deadline_ns(), || self.put(from)) {
                Ok(()) => {}
                Err(error) if from.remaining() == total => return Err(error),
                Err(_) => break,
            }
        }
        Ok(total - from.remaining())
    }

    fn poll(&self) -> Events {
        let (terminal, discipline) = (&self.terminal, self.terminal.discipline.borrow());
        if terminal.is_hung_up.get() {
            return Events::IN | Events::OUT | Events::ERR | Events::HUP;
        }
        let mut events = Events::empty();
        events.set(Events::IN, if self.is_master() { !discipline.output.is_empty() } else { discipline.has_input() });
        events.set(Events::OUT, self.is_writable());
        events.set(Events::HUP, terminal.slaves.get() == Some(0));
        events
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.terminal.queue.clone())
    }

    fn stat(&self) -> Result<Stat> {
        // Programs see the inode in `/dev` that it was opened from.
        Ok(Stat::anonymous(1, S_IFCHR | 0o666))
    }

    fn name(&self) -> Vec<u8> {
        if self.is_master() { b"/dev/ptmx".into() } else { b"/dev/tty".into() }
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        self.control(request, argument)
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let terminal = &self.terminal;
        if let Some(name) = &self.name {
            TERMINALS.borrow_mut().remove(&name.path.inode().number);
            terminal.is_hung_up.set(true);
            terminal.typed.take();
            if let Some(leader) = process::find(terminal.session.take()) {
                LEFT_BEHIND.borrow_mut().insert(leader.pid, terminal.foreground.take());
                [SIGHUP, SIGCONT].into_iter().for_each(|signal| signal::send_from_kernel(&leader, signal));
            }
        } else {
            terminal.slaves.update(|count| count.map(|count| count - 1));
        }
        terminal.changed();
    }
}

fn of_session(session: u32) -> Option<Rc<Terminal>> {
    TERMINALS.borrow().values().find(|terminal| terminal.session.get() == session).cloned()
}

/// Makes a terminal.
pub fn open_master(name: TerminalName) -> Rc<dyn File> {
    let terminal = Rc::<Terminal>::default();
    TERMINALS.borrow_mut().insert(name.path.inode().number, terminal.clone());
    Rc::new(End { terminal, name: Some(name) })
}

/// Opens the terminal that the inode with this number names.
pub fn open_slave(inode: u64, flags: u32) -> Result<Rc<dyn File>> {
    let terminal = TERMINALS.borrow().get(&inode).cloned();
    terminal.ok_or(Errno::EIO)?.open_slave(flags)
}

/// Opens `/dev/tty`.
pub fn open_controlling() -> Result<Rc<dyn File>> {
    let process = &process::current().process;
    of_session(process.session())
        .filter(|terminal| terminal.controls(process))
        .ok_or(Errno::ENXIO)?
        .open_slave(O_NOCTTY)
}

/// A session's leader has exited, so its terminal's foreground is hung up on.
pub fn session_ended(session: u32) {
    of_session(session).inspect(|terminal| terminal.detach());
    let left_behind = LEFT_BEHIND.borrow_mut().remove(&session);
    left_behind.into_iter().for_each(hang_up);
}

fn hang_up(group: u32) {
    if group != 0 {
        [SIGHUP, SIGCONT].into_iter().for_each(|signal| signal::send_to_group(group, signal));
    }
}
