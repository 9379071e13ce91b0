//! The agent's handle on one member's host processes.

use crate::{
    Death, Demise, Doing, MemoryFile, SandboxGroup,
    audit::FileId,
    confine, patiently,
    tally::{self, Counters, Tally},
    usage::field,
    wire::{self, Answer, News, ToInit},
};
use parking_lot::{Mutex, MutexGuard};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    net::{RecvFlags, SendFlags},
    process::Pid,
    thread::{CpuSet, sched_setaffinity},
};
use std::{
    fs, io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    time::{Duration, Instant},
};

/// How long a new process may go unseen by [`Member::tally`], and how long if its kernel keeps quiet about it.
const CENSUS_AGE: Duration = Duration::from_millis(20);
const CONFIRMED_CENSUS_AGE: Duration = Duration::from_millis(200);
/// An init has two minutes to answer. Counting looks leaves out time for which the agent was stopped too.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const MOST_LOOKS: u32 = 6000;

/// A running member or copy. Dropping it kills all its processes.
pub struct Member {
    sandbox_group: SandboxGroup,
    line: OwnedFd,
    control: OwnedFd,
    /// Its memory file, its warp page and its end of the control socket.
    own: Vec<FileId>,
    known: Mutex<Known>,
    counters: Mutex<Counters>,
}

/// What the init has said so far.
#[derive(Default)]
struct Known {
    group: Option<Pid>,
    joined: u32,
    death: Option<Death>,
    audited: Option<Answer>,
}

impl Member {
    pub(crate) fn new(sandbox_group: SandboxGroup, line: OwnedFd, control: OwnedFd, own: Vec<FileId>) -> Self {
        Self { sandbox_group, line, control, own, known: Mutex::default(), counters: Mutex::default() }
    }

    /// Why the member is dead, if a process of its ended abnormally. It does not block.
    pub fn death(&self) -> Option<Death> {
        self.known().death.clone()
    }

    /// Hands a parked member a new top layer for its store. The caller must then pass it `Phase::Freeze`.
    pub fn offer_store(&self, store: &MemoryFile) -> io::Result<()> {
        wire::send(&self.control, &0u8, &[store.as_fd()], SendFlags::DONTWAIT).doing("handing a member a new store")
    }

    /// Hands a parked member the descriptors of its copy, which will have this many `processes`. The caller must then
    /// pass it `Phase::Fork`, and wait for [`await_processes`](Self::await_processes) on the copy. Neither
    /// may run until it is [rid of](Self::await_rid_of) the other.
    pub fn fork(
        &self,
        memory: &MemoryFile,
        store: &MemoryFile,
        warp_page: BorrowedFd,
        cpu: Option<usize>,
        processes: u32,
    ) -> io::Result<Member> {
        let (control, guest_end) = wire::control_pair()?;
        let own = identify(&[memory.as_fd(), warp_page, guest_end.as_fd()])?;
        let line = self.sandbox_group.admit(&ToInit::Adopt { cpu, processes }, &[control.as_fd()])?;
        wire::send(
            &self.control,
            &0u8,
            &[memory.as_fd(), store.as_fd(), warp_page, guest_end.as_fd()],
            SendFlags::DONTWAIT,
        )
        .doing("handing a member its copy's descriptors")?;
        Ok(Self::new(self.sandbox_group.clone(), line, control, own))
    }

    /// Waits until `count` processes of a copy have left their source's care.
    pub fn await_processes(&self, count: u32, timeout: Duration) -> io::Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            match &*self.known() {
                Known { death: Some(death), .. } => return Err(io::Error::other(death.reason.clone())),
                Known { joined, .. } if *joined >= count => return Ok(()),
                _ => {}
            }
            let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
            if poll(&mut [PollFd::new(&self.line, PollFlags::IN)], left.as_ref()) == Ok(0) {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "a member's processes did not all arrive"));
            }
        }
    }

    /// Waits until this parked member has no way to the files of `other`, whose top layer is `store`. Ask the source of a
    /// fork first, and ask it even if the fork has failed. After an error the member must never run or be copied.
    pub fn await_rid_of(&self, other: &Member, store: &MemoryFile, timeout: Duration) -> io::Result<()> {
        let foreign = [&other.own[..], &[FileId::of(store)?]].concat();
        patiently(timeout, || {
            wire::send(&self.line, &foreign, &[], SendFlags::empty()).doing("reaching the sandbox")?;
            for _ in 0..MOST_LOOKS {
                match &mut *self.known() {
                    Known { death: Some(death), .. } => return Err(io::Error::other(death.reason.clone())),
                    Known { audited, .. } => {
                        if let Some(answer) = audited.take() {
                            return Ok(answer.map_err(io::Error::other));
                        }
                    }
                }
                // Another thread may take the answer off the line.
                let _ =
                    poll(&mut [PollFd::new(&self.line, PollFlags::IN)], Timespec::try_from(LOOK_EVERY).ok().as_ref());
            }
            Err(io::Error::new(io::ErrorKind::TimedOut, "its sandbox does not answer"))
        })
    }

    /// Kills its processes, and waits until they are gone.
    pub fn end(&self, timeout: Duration) -> io::Result<()> {
        let Some(group) = self.known().group else { return Err(io::Error::other("a member has not started")) };
        rustix::net::shutdown(&self.line, rustix::net::Shutdown::Both)?;
        patiently(timeout, || {
            let are_gone = self.sandbox_group.processes_in(group, Duration::ZERO)?.is_empty();
            Ok(are_gone.then_some(()).ok_or_else(|| io::Error::other("a member's processes did not end")))
        })
    }

    /// The host's ids of the member's processes.
    pub fn processes(&self) -> io::Result<Vec<Pid>> {
        self.listed(Duration::ZERO)
    }

    /// Reads the host's counters for its processes, which takes no longer for large ones. Its kernel says that it has `count`.
    pub fn tally(&self, count: u64) -> io::Result<Tally> {
        let listed = self.listed(CONFIRMED_CENSUS_AGE)?;
        let is_whole = listed.iter().filter_map(|pid| tally::cpu_time_of(*pid)).count() == count as usize;
        self.counters.lock().read(&if is_whole { listed } else { self.listed(CENSUS_AGE)? })
    }

    /// Its share of the host's memory, in which a page is divided among all that have it, in any fork. But it is no less than
    /// what its largest process holds. It walks their page tables, so it takes milliseconds for each gigabyte of each.
    pub fn share_bytes(&self) -> io::Result<u64> {
        tally::share_bytes(&self.listed(CENSUS_AGE)?)
    }

    /// Moves a parked member to these CPUs.
    pub fn pin(&self, cpus: &[usize]) -> io::Result<()> {
        self.pin_since(cpus, Instant::now())
    }

    /// The same for one that has not run since `parked`. One list of processes then serves for all such members.
    pub fn pin_since(&self, cpus: &[usize], parked: Instant) -> io::Result<()> {
        let mut set = CpuSet::new();
        cpus.iter().for_each(|cpu| set.set(*cpu));
        self.listed(parked.elapsed())?.into_iter().try_for_each(|pid| match sched_setaffinity(Some(pid), &set) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        })
    }

    /// Has the host run its processes, and those that they start, before others that wait for their CPU.
    pub fn shorten_time_slices(&self) -> io::Result<()> {
        // This only saves time, so it does no harm to miss a process.
        self.processes()?.into_iter().for_each(|pid| _ = crate::shorten_time_slice(Some(pid)));
        Ok(())
    }

    /// Lets a parked member's processes use any of these CPUs while `work` runs, and then only `home` again.
    pub fn roaming<T>(&self, cpus: &CpuSet, home: usize, work: impl FnOnce() -> T) -> T {
        // This only saves time, so it does no harm to miss a process or to fail.
        let processes = self.listed(CENSUS_AGE).unwrap_or_default();
        let moved: Vec<_> = processes.into_iter().filter(|pid| sched_setaffinity(Some(*pid), cpus).is_ok()).collect();
        let result = work();
        moved.into_iter().for_each(|pid| _ = confine::pin(Some(pid), home));
        result
    }

    fn listed(&self, max_age: Duration) -> io::Result<Vec<Pid>> {
        let group = self.known().group;
        group.map_or(Ok(Vec::new()), |group| self.sandbox_group.processes_in(group, max_age))
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        let mut known = self.known.lock();
        while known.death.is_none() {
            match wire::receive(&self.line, RecvFlags::DONTWAIT) {
                Ok((News::Joined(count), enclosed)) => {
                    known.joined = count;
                    known.group = known.group.or_else(|| host_pid(enclosed.descriptors.first()?));
                }
                Ok((News::Audited(answer), _)) => known.audited = Some(answer),
                Ok((News::Died(death), _)) => known.death = Some(death),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(_) => {
                    known.death =
                        Some(Death { demise: Demise::Killed, reason: "its sandbox was killed on the host".to_owned() })
                }
            }
        }
        known
    }
}

/// Readable when [`Member::death`] may have something new to say.
impl AsFd for Member {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.line.as_fd()
    }
}

pub(crate) fn identify(files: &[BorrowedFd]) -> io::Result<Vec<FileId>> {
    files.iter().map(FileId::of).collect()
}

/// The init knows processes only by their ids in its own namespace.
fn host_pid(pidfd: &OwnedFd) -> Option<Pid> {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", pidfd.as_raw_fd())).ok()?;
    Pid::from_raw(field::<i32>(&info, "Pid:")?.max(0))
}
