//! Making a connection without blocking, in spite of a network partition.
//!
//! TCP carries a connection that is up through a network partition. One that is being made fails at the first sign of it.

use rustix::{
    event::{PollFd, PollFlags},
    io::{Errno, Result},
    net::{self, AddressFamily, SocketFlags, SocketType, sockopt},
    time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime},
};
use std::{
    net::{SocketAddr, TcpStream},
    os::fd::OwnedFd,
    time::{Duration, Instant},
};

const PROBE_GAP: Duration = Duration::from_secs(3);
/// A network partition that lasts longer breaks a stream. A shard may itself be stuck for two minutes before it gives
/// up on a guest.
pub const LONGEST_CUT: Duration = Duration::from_secs(150);
const REDIAL_GAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };

pub fn set_options(socket: &TcpStream) -> Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    // A shard that is bound by its vote sends nothing, and would never learn that its peer has closed.
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, PROBE_GAP)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_GAP)?;
    sockopt::set_tcp_user_timeout(socket, LONGEST_CUT.as_millis() as u32)
}

fn new_socket(to: SocketAddr) -> Result<TcpStream> {
    let family = if to.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket =
        net::socket_with(family, SocketType::STREAM, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC, None)?.into();
    set_options(&socket).map(|()| socket)
}

pub struct Dialling {
    to: SocketAddr,
    give_up: Instant,
    step: Step,
}

enum Step {
    Connecting,
    /// Until this timer runs out.
    Resting(OwnedFd),
    Failed(Errno),
}

impl Dialling {
    /// It dials again after each failure within `patience`.
    pub fn start(to: SocketAddr, patience: Duration) -> Result<(Self, TcpStream)> {
        let (mut dialling, socket) =
            (Self { to, give_up: Instant::now() + patience, step: Step::Connecting }, new_socket(to)?);
        dialling.note(net::connect(&socket, &to));
        Ok((dialling, socket))
    }

    fn note(&mut self, outcome: Result<()>) {
        let rest = || {
            let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value: REDIAL_GAP };
            timerfd_settime(&timer, TimerfdTimerFlags::empty(), &once).map(|_| Step::Resting(timer))
        };
        self.step = match outcome {
            Ok(()) | Err(Errno::INPROGRESS) => Step::Connecting,
            Err(_) if Instant::now() < self.give_up => rest().unwrap_or_else(Step::Failed),
            Err(error) => Step::Failed(error),
        };
    }

    /// Says whether the socket, which it may replace, is connected.
    pub fn advance(&mut self, socket: &mut TcpStream) -> Result<bool> {
        match &self.step {
            Step::Connecting if socket.peer_addr().is_ok() => return Ok(true),
            Step::Connecting => self.note(sockopt::socket_error(&*socket)?),
            Step::Resting(timer) if rustix::io::read(timer, &mut [0; 8]).is_ok() => {
                let renewed = new_socket(self.to).map(|new| *socket = new);
                self.note(renewed.and_then(|()| net::connect(&*socket, &self.to)));
            }
            _ => {}
        }
        if let Step::Failed(error) = self.step { Err(error) } else { Ok(false) }
    }

    /// When this is ready, call `advance`.
    pub fn poll_fd<'a>(&'a self, socket: &'a TcpStream) -> PollFd<'a> {
        match &self.step {
            Step::Resting(timer) => PollFd::new(timer, PollFlags::IN),
            _ => PollFd::new(socket, PollFlags::OUT),
        }
    }
}
