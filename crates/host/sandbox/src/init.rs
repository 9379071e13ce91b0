//! The first process of a sandbox group's PID namespace, and the parent of all its guests' processes.
//!
//! A member is a process group. Guests cannot change groups, so every process is always in
//! some member's. When this process ends, the host kills everything in the namespace.

use crate::{
    Death,
    audit::{Auditor, Suspect},
    confine, raw,
    usage::HostProc,
    wire::{self, Answer, Audit, Enclosed, News, ToInit},
};
use lockstep_device::layout::{HAS_JOINED, MAX_PROCESSES, WANTS_USAGE};
use nix::sys::{
    signal::{self, SigSet},
    signalfd::{SfdFlags, SignalFd},
};
use rustix::{
    buffer::spare_capacity,
    event::{
        Timespec,
        epoll::{self, EventData, EventFlags},
    },
    io::retry_on_intr,
    net::{RecvFlags, SendFlags},
    pipe::{self, PipeFlags},
    process::{self, Pid, PidfdFlags, Signal, WaitOptions},
    thread::UnshareFlags,
};
use seccompiler::BpfProgram;
use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    time::{Duration, Instant},
};

/// Event keys. A member's is its number, which counts up from `FIRST_MEMBER`.
const AGENT: u64 = 0;
const CHILD_ENDED: u64 = 1;
const FIRST_MEMBER: u64 = 2;
/// When members fail together, the first to be reaped takes the last words of all. For this long, they go for the rest too.
const ECHO: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Member {
    /// To the agent. It is gone once the agent has dropped the member.
    line: Option<OwnedFd>,
    /// Its control socket. It is read to its end even after the line has closed,
    /// since a process that is left unclaimed would stay in its source's group.
    control: Option<OwnedFd>,
    group: Option<Pid>,
    cpu: Option<usize>,
    joined: u32,
    /// How many processes a copy has once it is whole.
    expected: u32,
    /// Once its audit has been asked for it takes in no process, since that could bring a file along.
    is_closed: bool,
    dead: bool,
}

struct Init<'a> {
    kernel: BorrowedFd<'a>,
    filter: &'a BpfProgram,
    proc: HostProc,
    auditor: Auditor,
    /// Those that wait for an answer, with their members' numbers.
    audits: Vec<(u64, Audit)>,
    events: OwnedFd,
    /// The two ends of the pipe that is every guest's standard error.
    last_words: (OwnedFd, OwnedFd),
    /// What was last read from it, and when.
    heard: Option<(Instant, String)>,
    members: BTreeMap<u64, Member>,
    next_member: u64,
}

/// Serves the agent until it closes the socket.
pub fn run(agent: &OwnedFd, kernel: BorrowedFd, filter: &BpfProgram, proc: HostProc) -> io::Result<()> {
    let child_ended = SigSet::from(signal::SIGCHLD);
    child_ended.thread_block()?;
    let signals = SignalFd::with_flags(&child_ended, SfdFlags::SFD_NONBLOCK)?;
    let mut init = Init {
        kernel,
        filter,
        proc,
        auditor: Auditor::default(),
        audits: Vec::new(),
        events: epoll::create(epoll::CreateFlags::empty())?,
        last_words: pipe::pipe_with(PipeFlags::NONBLOCK)?,
        heard: None,
        members: BTreeMap::new(),
        next_member: FIRST_MEMBER,
    };
    init.watch(agent, AGENT)?;
    init.watch(&signals, CHILD_ENDED)?;
    wire::send(agent, &Answer::Ok(()), &[], SendFlags::empty())?;
    let mut ready = Vec::with_capacity(256);
    loop {
        let audit_in = Timespec::try_from(init.auditor.due_in()).ok().filter(|_| !init.audits.is_empty());
        retry_on_intr(|| epoll::wait(&init.events, spare_capacity(&mut ready), audit_in.as_ref()))?;
        for event in ready.drain(..) {
            match event.data.u64() {
                AGENT => {
                    let (request, enclosed) = wire::receive(agent, RecvFlags::empty())?;
                    init.admit(request, enclosed)?;
                }
                CHILD_ENDED => {
                    signals.read_signal()?;
                    init.reap()?;
                }
                member => init.serve(member),
            }
        }
        if init.auditor.due_in().is_zero() {
            init.audit();
        }
    }
}

impl Init<'_> {
    fn watch(&self, fd: impl AsFd, key: u64) -> io::Result<()> {
        Ok(epoll::add(&self.events, fd, EventData::new_u64(key), EventFlags::IN)?)
    }

    fn admit(&mut self, request: ToInit, mut enclosed: Enclosed) -> io::Result<()> {
        if enclosed.descriptors.is_empty() {
            return Ok(());
        }
        let (number, line) = (self.next_member, enclosed.descriptors.remove(0));
        self.next_member += 1;
        self.watch(&line, number)?;
        let mut member = Member { line: Some(line), ..Member::default() };
        let started = self.start(number, &mut member, request, enclosed);
        if let Err(error) = started {
            member.die(Death::refused("its host process could not start", &error));
        }
        self.members.insert(number, member);
        Ok(())
    }

    fn start(&mut self, number: u64, member: &mut Member, request: ToInit, mut enclosed: Enclosed) -> io::Result<()> {
        let descriptors = enclosed.descriptors.split_off(enclosed.descriptors.len().min(1));
        let [control] = enclosed.exactly()?;
        self.watch(member.control.insert(control), number)?;
        match request {
            ToInit::Launch { cpu, most_processes } => {
                let pid = self.launch(Enclosed { descriptors, sender: None }, cpu, most_processes)?;
                self.join(member, pid)
            }
            ToInit::Adopt { cpu, processes } => {
                (member.cpu, member.expected) = (cpu, processes);
                Ok(())
            }
        }
    }

    /// Gives a process its own files of usage.
    fn show_usage(&self, member: &Member, control: &OwnedFd, pid: Pid) -> io::Result<()> {
        if Some(process::getpgid(Some(pid))?) != member.group {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        wire::send(control, &0u8, &self.proc.usage_of(pid)?.each_ref().map(AsFd::as_fd), SendFlags::DONTWAIT)
    }

    fn launch(&self, enclosed: Enclosed, cpu: Option<usize>, most_processes: u64) -> io::Result<Pid> {
        let given: [OwnedFd; 6] = enclosed.exactly()?;
        if let Some(child) = raw::fork(UnshareFlags::empty())? {
            return Ok(child);
        }
        // The parent does this too, so it is done whichever of them runs first.
        let _ = process::setpgid(None, None);
        let standard = [self.last_words.1.as_fd(); 3];
        let descriptors: Vec<_> = standard.into_iter().chain(given.iter().map(AsFd::as_fd)).collect();
        raw::exec(self.kernel, confine::DESCRIPTOR_LIMIT, &descriptors, || {
            confine::guest(cpu, most_processes)?;
            seccompiler::apply_filter(self.filter).map_err(io::Error::other)
        })
    }

    /// Moves a process into a member's group. The first one leads it.
    fn join(&mut self, member: &mut Member, pid: Pid) -> io::Result<()> {
        let group = member.group.unwrap_or(pid);
        let moved = process::setpgid(Some(pid), Some(group));
        if process::getpgid(Some(pid))? != group {
            return Ok(moved?);
        }
        member.joined += 1;
        if member.group.replace(group).is_none() {
            // A group's number is free for reuse once its last process is gone.
            self.members.values_mut().filter(|old| old.group == Some(group)).for_each(|old| old.group = None);
            member.report_joined(&[process::pidfd_open(pid, PidfdFlags::empty())?.as_fd()]);
        } else if member.joined == member.expected {
            member.report_joined(&[]);
        }
        Ok(member.cpu.map_or(Ok(()), |cpu| confine::pin(Some(pid), cpu))?)
    }

    /// Takes in the processes of a copy that have announced themselves, answers those that ask, and kills a member that the agent dropped.
    fn serve(&mut self, number: u64) {
        let Some(mut member) = self.members.remove(&number) else { return };
        while let Some(control) = &member.control {
            match wire::receive::<u8>(control, RecvFlags::DONTWAIT) {
                Ok((WANTS_USAGE, Enclosed { sender: Some(pid), .. })) => {
                    if let Err(error) = self.show_usage(&member, control, pid) {
                        member.die(Death::refused("its pages could not be listed", &error));
                    }
                    // One that keeps asking must not keep the others waiting. The rest is read at the next event.
                    break;
                }
                Ok((HAS_JOINED, Enclosed { sender: Some(pid), .. })) if member.has_room() => {
                    if let Err(error) = self.join(&mut member, pid) {
                        let _ = process::kill_process(pid, Signal::KILL);
                        member.die(Death::refused("a process of its copy could not be taken over", &error));
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                _ => self.forget(&mut member.control),
            }
        }
        match member.line.as_ref().map(|line| wire::receive::<Audit>(line, RecvFlags::DONTWAIT)) {
            Some(Ok((foreign, _))) => {
                member.is_closed = true;
                self.audits.push((number, foreign));
            }
            Some(Err(error)) if error.kind() != io::ErrorKind::WouldBlock => {
                self.forget(&mut member.line);
                member.dead = true;
            }
            _ => {}
        }
        if member.dead {
            member.kill();
        }
        if member.line.is_some() || member.control.is_some() {
            self.members.insert(number, member);
        }
    }

    /// Answers all the audits that were asked for since the last call.
    fn audit(&mut self) {
        let (asked, mut members, mut suspects) = (std::mem::take(&mut self.audits), Vec::new(), Vec::new());
        for (member, foreign) in asked.iter().filter_map(|(number, foreign)| Some((self.members.get(number)?, foreign)))
        {
            if let (Some(group), Some(control)) = (member.group, &member.control) {
                members.push(member);
                suspects.push(Suspect { group, control, foreign });
            } else {
                member.tell_audited(Err("it has let go of its socket"));
            }
        }
        if !suspects.is_empty() {
            match self.auditor.audit(&self.proc, &suspects) {
                Ok(answers) => members.iter().zip(answers).for_each(|(member, answer)| member.tell_audited(answer)),
                Err(error) => members.iter().for_each(|member| member.tell_audited(Err(&error))),
            }
        }
    }

    fn forget(&self, socket: &mut Option<OwnedFd>) {
        // Closing is not enough while another process has the same socket open.
        socket.take().map(|socket| epoll::delete(&self.events, socket));
    }

    fn reap(&mut self) -> io::Result<()> {
        while let Some(pid) = raw::ended_child() {
            let group = process::getpgid(Some(pid))?;
            let Some((_, status)) = process::waitpid(Some(pid), WaitOptions::empty())? else { continue };
            self.auditor.note_reaped(pid);
            if status.exit_status() == Some(0) {
                continue;
            }
            if let Some(member) = self.members.values_mut().find(|member| member.group == Some(group) && !member.dead) {
                let mut words = Vec::with_capacity(1024);
                if rustix::io::read(&self.last_words.0, spare_capacity(&mut words)).is_ok() {
                    self.heard = Some((Instant::now(), String::from_utf8_lossy(&words).trim().to_owned()));
                }
                let is_its_own =
                    |(at, _): &&(Instant, String)| !words.is_empty() || status.exited() && at.elapsed() < ECHO;
                member.die(Death::of_process(
                    status,
                    self.heard.as_ref().filter(is_its_own).map_or("", |(_, words)| words),
                ));
            }
        }
        Ok(())
    }
}

impl Member {
    fn has_room(&self) -> bool {
        !self.is_closed && (self.joined as usize) < MAX_PROCESSES
    }

    fn tell(&self, news: &News, fds: &[BorrowedFd]) {
        if let Some(line) = &self.line {
            let _ = wire::send(line, news, fds, SendFlags::DONTWAIT);
        }
    }

    fn tell_audited(&self, answer: Result<(), impl ToString>) {
        self.tell(&News::Audited(answer.map_err(|error| error.to_string())), &[]);
    }

    fn report_joined(&self, fds: &[BorrowedFd]) {
        self.tell(&News::Joined(self.joined), fds);
    }

    /// The rest would wait for ever for the process that is missing, so they go too.
    fn die(&mut self, death: Death) {
        if !std::mem::replace(&mut self.dead, true) {
            self.tell(&News::Died(death), &[]);
        }
        self.kill();
    }

    fn kill(&self) {
        if let Some(group) = self.group {
            let _ = process::kill_process_group(group, Signal::KILL);
        }
    }
}
