//! The long-lived process that holds what is slow to make, and starts an init for each sandbox group.

use crate::{
    Doing, confine, filter, init, raw,
    trees::Trees,
    usage::HostProc,
    wire::{self, Answer, ToWarden},
};
use rustix::{
    net::{RecvFlags, SendFlags},
    thread::UnshareFlags,
};
use std::{
    io,
    os::fd::{AsFd, OwnedFd},
};

/// Serves the agent, whose socket is standard input, until it goes away.
pub fn run() -> io::Result<()> {
    let agent = rustix::stdio::stdin();
    let as_root = confine::is_root();
    let _ = rustix::thread::set_name(c"lockstep-warden");
    let mut trees = confine::warden(as_root).and_then(|()| Trees::new(as_root).doing("mounting the base system"));
    let filter = filter::allowlist().map_err(io::Error::other)?;
    raw::reap_automatically(true);
    loop {
        let (request, enclosed) = wire::receive(agent, RecvFlags::empty())?;
        let result = match (&mut trees, request) {
            (Err(error), _) => Err(io::Error::other(error.to_string())),
            (Ok(trees), ToWarden::Tree(tree)) => trees.open(&tree),
            (Ok(trees), ToWarden::SandboxGroup) => enclosed.exactly().and_then(|[kernel]| {
                start_init(|socket| {
                    // Otherwise the agent would not see the warden die.
                    rustix::stdio::dup2_stdin(rustix::stdio::stdout())?;
                    let proc = HostProc::open().doing("opening /proc")?;
                    confine::init(as_root, trees.empty.as_fd())?;
                    init::run(socket, kernel.as_fd(), &filter, proc)
                })
            }),
        };
        let answer: Answer = result.as_ref().map(drop).map_err(io::Error::to_string);
        let descriptor = result.as_ref().ok().map(AsFd::as_fd);
        wire::send(agent, &answer, descriptor.as_slice(), SendFlags::empty())?;
    }
}

/// Runs `body` as the first process of a new PID namespace, and returns the other end of its socket.
fn start_init(body: impl FnOnce(&OwnedFd) -> io::Result<()>) -> io::Result<OwnedFd> {
    let (agent_end, init_end) = wire::pair()?;
    rustix::net::sockopt::set_socket_passcred(&agent_end, true)?;
    if raw::fork(UnshareFlags::NEWPID).doing("making a PID namespace")?.is_some() {
        return Ok(agent_end);
    }
    drop(agent_end);
    raw::reap_automatically(false);
    let answer: Answer = body(&init_end).map_err(|error| error.to_string());
    let _ = wire::send(&init_end, &answer, &[], SendFlags::DONTWAIT);
    raw::exit(0)
}
