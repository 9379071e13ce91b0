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
    let maps_owners = as_root && !lockstep_modes::are_open_to_all();
    let _ = rustix::thread::set_name(c"lockstep-warden");
    let mut trees = confine::warden(as_root).and_then(|()| Trees::new(maps_owners).doing("mounting the base system"));
    let filter = filter::allowlist().map_err(io::Error::other)?;
    raw::reap_automatically(true);
    loop {
        let (request, enclosed) = wire::receive(agent, RecvFlags::empty())?;
        let trees = trees.as_mut().map_err(|error| io::Error::other(error.to_string()));
        match request {
            ToWarden::Tree(tree) => {
                let result = trees.and_then(|trees| trees.open(&tree));
                let answer: Answer = result.as_ref().map(drop).map_err(io::Error::to_string);
                let descriptor = result.as_ref().ok().map(AsFd::as_fd);
                wire::send(agent, &answer, descriptor.as_slice(), SendFlags::empty())?;
            }
            ToWarden::SandboxGroup => {
                let Ok([kernel, socket]) = enclosed.exactly() else { continue };
                let started = trees.and_then(|trees| {
                    start_init(&socket, || {
                        // Otherwise the agent would not see the warden die.
                        rustix::stdio::dup2_stdin(rustix::stdio::stdout())?;
                        let proc = HostProc::open().doing("opening /proc")?;
                        confine::init(as_root, trees.empty.as_fd())?;
                        init::run(&socket, kernel.as_fd(), &filter, proc)
                    })
                });
                tell_of_failure(&socket, started);
            }
        }
    }
}

/// Runs `body` as the first process of a new PID namespace.
fn start_init(socket: &OwnedFd, body: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    if raw::fork(UnshareFlags::NEWPID).doing("making a PID namespace")?.is_some() {
        return Ok(());
    }
    raw::reap_automatically(false);
    tell_of_failure(socket, body());
    raw::exit(0)
}

fn tell_of_failure(socket: &OwnedFd, result: io::Result<()>) {
    if let Err(error) = result {
        let _ = wire::send(socket, &Answer::Err(error.to_string()), &[], SendFlags::DONTWAIT);
    }
}
