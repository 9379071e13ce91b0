//! A terminal's `ioctl`s.

use super::{End, discipline::Settings};
use crate::{machine, prelude::*, process, vfs};
use linux_raw_sys::{
    general::{O_CLOEXEC, SIGTTOU, SIGWINCH, TCIFLUSH, TCIOFF, TCIOFLUSH, TCION, TCOFLUSH, TCOOFF, TCOON},
    ioctl::*,
};

/// The size of `termios`, which lacks the speeds of `termios2`.
const TERMIOS_BYTES: usize = 36;

/// Requests that stop a job in the background.
const CHANGES: [u32; 13] = [
    TCSETA, TCSETAW, TCSETAF, TCSETS, TCSETSW, TCSETSF, TCSETS2, TCSETSW2, TCSETSF2, TCSBRK, TCFLSH, TCXONC, TIOCSPGRP,
];

/// Answers `isatty`, as glibc and musl ask it, for a file that only passes for a terminal.
pub fn answer_as_terminal(request: u32, argument: Addr) -> Result {
    match request {
        TCGETS => argument.write_slice(&[0_u8; TERMIOS_BYTES]).and(Ok(0)),
        TIOCGWINSZ => argument.cast().write(&[0_u16; 4]).and(Ok(0)),
        _ => Err(Errno::ENOTTY),
    }
}

impl End {
    pub(super) fn control(&self, request: u32, argument: Addr) -> Result {
        let terminal = &self.terminal;
        if terminal.is_hung_up.get() {
            return Err(if request == TIOCSPGRP { Errno::ENOTTY } else { Errno::EIO });
        }
        let (word, value) = (argument.cast::<u32>(), argument.address as u32);
        // The settings are the slave's, through whichever end they are changed.
        if CHANGES.contains(&request) && !(self.is_master() && matches!(request, TCSBRK | TCFLSH | TCXONC)) {
            terminal.require_foreground(SIGTTOU)?;
        }
        match request {
            TCGETS | TCGETS2 | TCSETS | TCSETSW | TCSETSF | TCSETS2 | TCSETSW2 | TCSETSF2 => {
                self.settings(request, argument)
            }
            TCGETA | TCSETA | TCSETAW | TCSETAF => self.short_settings(request, argument),
            TIOCGWINSZ => argument.cast().write(&terminal.size.get()),
            TIOCSWINSZ => argument.cast().read().map(|size| {
                if terminal.size.replace(size) != size {
                    terminal.signal_foreground(SIGWINCH);
                }
            }),
            FIONREAD => {
                let discipline = terminal.discipline.borrow();
                word.write(&(if self.is_master() { discipline.output.len() } else { discipline.input_len() } as u32))
            }
            // Output reaches the other end at once, so there is never any to wait for.
            TIOCOUTQ => word.write(&0),
            TCSBRK | TCSBRKP => Ok(()),
            TCFLSH | TCXONC => self.flush_or_flow(request, value),
            TIOCGPTN => word.write(&self.name.as_ref().ok_or(Errno::ENOTTY)?.number),
            TIOCGPTLCK if self.is_master() => word.write(&(!terminal.is_unlocked.get()).into()),
            TIOCSPTLCK if self.is_master() => word.read().map(|lock| terminal.is_unlocked.set(lock == 0)),
            TIOCGPTPEER => {
                let open = vfs::open_path(self.name.as_ref().ok_or(Errno::EIO)?.path.clone(), value)?;
                return Ok(process::current().files().install(open, value & O_CLOEXEC != 0)? as usize);
            }
            _ => self.job_control(request, word),
        }
        .map(|()| 0)
    }

    fn settings(&self, request: u32, argument: Addr) -> Result<()> {
        let mut settings = self.terminal.discipline.borrow().settings();
        let is_old = matches!(request, TCGETS | TCSETS | TCSETSW | TCSETSF);
        let bytes = &mut settings.as_mut_bytes()[..if is_old { TERMIOS_BYTES } else { size_of::<Settings>() }];
        if let TCGETS | TCGETS2 = request {
            return argument.write_slice(bytes);
        }
        argument.read_slice(bytes)?;
        self.configure(request, settings)
    }

    /// System V's `termio` has the low halves of the four sets of flags, and the first few bytes after them.
    fn short_settings(&self, request: u32, argument: Addr) -> Result<()> {
        const PLACES: [usize; 17] = [0, 1, 4, 5, 8, 9, 12, 13, 16, 17, 18, 19, 20, 21, 22, 23, 24];
        let mut settings = self.terminal.discipline.borrow().settings();
        let bytes = settings.as_mut_bytes();
        if request == TCGETA {
            return argument.write_slice(&PLACES.map(|place| bytes[place]));
        }
        PLACES.into_iter().zip(argument.read_vec(PLACES.len())?).for_each(|(place, byte)| bytes[place] = byte);
        self.configure(request, settings)
    }

    fn configure(&self, request: u32, settings: Settings) -> Result<()> {
        if let TCSETSF | TCSETSF2 | TCSETAF = request {
            self.terminal.discipline.borrow_mut().discard_input();
        }
        self.terminal.discipline.borrow_mut().configure(settings);
        self.terminal.changed();
        Ok(())
    }

    fn flush_or_flow(&self, request: u32, action: u32) -> Result<()> {
        let mut discipline = self.terminal.discipline.borrow_mut();
        match (request, action) {
            (TCFLSH, TCIFLUSH | TCIOFLUSH) if self.is_master() => discipline.output.clear(),
            (TCFLSH, TCIFLUSH | TCIOFLUSH) => {
                self.terminal.typed.take();
                discipline.discard_input();
            }
            (TCXONC, TCOOFF | TCOON) if !self.is_master() => discipline.is_stopped = action == TCOOFF,
            (TCXONC, TCIOFF | TCION) if !self.is_master() => discipline.ask_to_pause(action == TCIOFF),
            (TCXONC, ..=TCION) => return Err(machine::unsupported("`tcflow` on a terminal's master", Errno::EINVAL)),
            (TCFLSH, TCOFLUSH) => {}
            _ => return Err(Errno::EINVAL),
        }
        drop(discipline);
        self.terminal.changed();
        Ok(())
    }

    fn job_control(&self, request: u32, word: Ptr<u32>) -> Result<()> {
        let (terminal, process) = (&self.terminal, &process::current().process);
        let is_ours = terminal.controls(process);
        match request {
            TIOCSCTTY if is_ours && process.pid == process.session() => Ok(()),
            TIOCSCTTY => terminal.attach(),
            TIOCGPGRP if is_ours || self.is_master() => word.write(&process.number_of(terminal.foreground.get())),
            TIOCGSID if is_ours || self.is_master() && terminal.session.get() != 0 => {
                word.write(&process.number_of(terminal.session.get()))
            }
            TIOCSPGRP if is_ours => {
                let group = process.resolve(word.read()?).id();
                let member = process::in_group(group).pop().ok_or(Errno::ESRCH)?;
                (member.session() == process.session()).then(|| terminal.foreground.set(group)).ok_or(Errno::EPERM)
            }
            TIOCNOTTY if is_ours => {
                if process.pid == process.session() {
                    terminal.detach();
                } else {
                    process.options.session_without_terminal.set(process.session());
                }
                Ok(())
            }
            TIOCPKT | TIOCSTI | TIOCEXCL | TIOCSETD | TIOCSIG | TIOCVHANGUP | TIOCCONS => {
                Err(machine::unsupported(&format!("terminal request {request:#x}"), Errno::ENOTTY))
            }
            _ => Err(Errno::ENOTTY),
        }
    }
}
