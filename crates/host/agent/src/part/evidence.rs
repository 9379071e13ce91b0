//! Running members' `on_failure` commands, in a copy of a failed cluster that is then thrown away.
//!
//! The copy is made at the stop that ends the cluster. It runs only once the verdict, the output and the recording are
//! complete, and all that it adds to them is a folder, clues and notices.

use super::{
    ChannelAct, Flow, Mailbox, PartRunner,
    fork::{Fork, NewCopy},
    handle::PartEndpoint,
};
use crate::{ChannelEvent, ChannelOutput, ChannelTarget, MemberState, capture::Results, room};
use lockstep_episode::units::{format_duration, format_size};
use lockstep_evidence::{FOLDER, GUEST_FOLDER};
use lockstep_record::{Notice, Record, output::Stream};
use lockstep_world::Ending;
use std::{
    io,
    path::PathBuf,
    sync::{atomic::Ordering, mpsc},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

/// For how long a command may run, in cluster time and in real time.
const CLUSTER_NS: u64 = 60_000_000_000;
const REAL_TIME: Duration = Duration::from_secs(45);
/// After this the copy is removed, whatever its guests do.
const ALL_REAL_TIME: Duration = Duration::from_secs(120);
const CHECK_GAP: Duration = Duration::from_millis(20);
/// Of what commands print, which waits in memory. Those that run together share it, as if they were at least 16.
const PRINTED_BYTES: usize = 64 << 20;
const ALL_BYTES: usize = 256 << 20;
/// The store and the client may keep their copies of the evidence on the same disk, and the verdict needs room there too.
const SHARE_OF_DISK: usize = 4;

pub(super) struct Inquiry {
    /// With the folder that it runs in.
    copy: Result<(NewCopy, TempDir), String>,
    /// Of the members that have a command, and have ever been on.
    slots: Vec<usize>,
    /// The failed shard's.
    folder: PathBuf,
}

impl Inquiry {
    /// Gives none if no evidence is wanted. An error says that the source itself has lost a member.
    pub fn fork(mut source: Fork, ending: &Ending, mailbox: &Mailbox) -> Flow<Option<Self>> {
        let (world, folder) = (&source.books.world, source.books.output.folder.clone());
        let has_command = |slot: &usize| world.members[*slot].has_booted && !world.machine(*slot).on_failure.is_empty();
        let slots = Vec::from_iter((0..world.members.len()).filter(has_command));
        if slots.is_empty()
            || mailbox.forgoes_evidence.load(Ordering::Relaxed)
            || !world.settle(ending.clone()).outcome.is_failure()
        {
            return Ok(None);
        }
        let copy = if world.plan.is_spread() {
            Err("the cluster is spread over hosts, and `lockstep replay --spread 1` collects it".to_owned())
        } else {
            match tempfile::Builder::new().prefix("evidence-").tempdir_in(&source.host.0.scratch) {
                Ok(scratch) => {
                    let forked = mailbox.deadline.bound(|| source.fork_for_inquiry(scratch.path().to_owned()))?;
                    forked.map(|copy| (copy, scratch)).map_err(|error| error.to_string())
                }
                Err(error) => Err(error.to_string()),
            }
        };
        Ok(Some(Self { copy, slots, folder }))
    }

    /// Collects the evidence, and tells of it in the record. `is_unwanted` is asked often meanwhile.
    pub fn carry_out(self, record: &mut Record, mut is_unwanted: impl FnMut(&Record) -> bool) {
        let Self { copy, slots, folder } = self;
        let mut notices = Vec::new();
        let done = copy.and_then(|(NewCopy { part, endpoint, runner, .. }, _scratch)| {
            let spare_bytes = room::spare_bytes(&folder).map_err(|error| error.to_string())?;
            let most_bytes = ALL_BYTES.min(spare_bytes as usize / SHARE_OF_DISK);
            let (files, (tell, told)) = (Results::of_at_most(folder.join(FOLDER), most_bytes), mpsc::channel());
            let (collector, slots, began) =
                (Collector { runner, endpoint, files, tell }, slots.clone(), Instant::now());
            let worker = thread::Builder::new().name("evidence".to_owned()).spawn(move || collector.run(&slots));
            let (worker, mut part) = (worker.map_err(|error| error.to_string())?, Some(part));
            loop {
                match told.recv_timeout(CHECK_GAP) {
                    Ok(notice) => notices.push(notice),
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    Err(mpsc::RecvTimeoutError::Disconnected) => break,
                }
                part.take_if(|_| is_unwanted(record) | (began.elapsed() > ALL_REAL_TIME));
            }
            match worker.join() {
                Ok(Ok(())) => Ok(()),
                _ if part.is_none() => Err("it took too long, or was cancelled".to_owned()),
                Ok(Err(ending)) => Err(format!("in its fork, {}", ending.reason.unwrap_or_default())),
                Err(_) => Err("its thread hit a bug".to_owned()),
            }
        });
        notices.extend(done.err().map(|why| (slots[0], format!("the evidence of the failure is lacking: {why}"))));
        for (slot, text) in notices {
            record.members[slot].notices.push(Notice { at_ns: record.clock_ns, text });
        }
        record.clues = lockstep_evidence::clues(&folder, slots.iter().map(|slot| &*record.members[*slot].name));
    }
}

/// The copy's thread.
struct Collector {
    runner: PartRunner,
    endpoint: PartEndpoint,
    files: Results,
    /// Takes a slot, and a notice for its member.
    tell: mpsc::Sender<(usize, String)>,
}

/// A channel into a member.
struct Call {
    slot: usize,
    id: u64,
    output: ChannelOutput,
}

impl Collector {
    fn run(mut self, slots: &[usize]) -> Flow {
        self.runner.books.channels.are_unwatched = true;
        // Nobody reads it, and it could fill the disk under other clusters.
        self.runner.books.output.members.iter_mut().for_each(|member| member.console.forgo_output());
        self.runner.begin()?;
        // A member that comes back changes what the others see, so those go first.
        let is_up = |slot: &usize| self.runner.books.world.members[*slot].state() == MemberState::Running;
        let (up, down): (Vec<_>, Vec<_>) = slots.iter().copied().partition(is_up);
        self.run_commands(&up)?;
        let books = &mut self.runner.books;
        down.iter().for_each(|slot| books.world.rouse(*slot, books.barrier.now_ns()));
        self.run_commands(&down)
    }

    fn notice(&self, slot: usize, text: String) {
        let _ = self.tell.send((slot, text));
    }

    fn open(&mut self, slot: usize, to: ChannelTarget) -> Call {
        let books = &mut self.runner.books;
        let (id, (_input, output)) = books.channels.open(&mut books.world, slot, to, false);
        Call { slot, id, output }
    }

    fn next_event(&mut self, call: &mut Call) -> Option<ChannelEvent> {
        let (event, books) = (call.output.events.try_recv().ok()?, &mut self.runner.books);
        if let ChannelEvent::Output { bytes, .. } = &event {
            books.channels.act(&mut books.world, call.id, ChannelAct::Taken(bytes.len() as u32));
        }
        Some(event)
    }

    /// Runs the cluster until `is_done`. The inner error names the time that ran out first.
    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) -> Flow<Result<(), String>> {
        let books = &mut self.runner.books;
        let (due_ns, began) = (books.now_ns() + CLUSTER_NS, Instant::now());
        books.stops.book_tick(&mut books.barrier, due_ns);
        while !is_done(self) {
            if self.runner.books.now_ns() >= due_ns {
                return Ok(Err(format!("{} of cluster time", format_duration(CLUSTER_NS))));
            } else if began.elapsed() > REAL_TIME {
                return Ok(Err(format!("{}s of real time", REAL_TIME.as_secs())));
            }
            self.runner.advance(&self.endpoint)?;
        }
        Ok(Ok(()))
    }

    fn run_commands(&mut self, slots: &[usize]) -> Flow {
        let most_bytes = PRINTED_BYTES / slots.len().max(16);
        let mut start = |slot: &usize| {
            let command = self.runner.books.world.machine(*slot).on_failure.clone();
            (Some(self.open(*slot, ChannelTarget::Exec { command })), [Vec::new(), Vec::new()])
        };
        let mut commands = Vec::from_iter(slots.iter().map(&mut start));
        let ran = self.run_until(|this| {
            for (call, printed) in &mut commands {
                call.take_if(|call| this.hear_command(call, printed, most_bytes));
            }
            commands.iter().all(|(call, _)| call.is_none())
        })?;
        for (&slot, (call, printed)) in slots.iter().zip(commands) {
            if let (Some(_), Err(time)) = (call, &ran) {
                self.notice(slot, format!("its `on_failure` was stopped after {time}"));
            }
            let name = self.runner.books.world.spec(slot).name.clone();
            for (stream, bytes) in Stream::BOTH.iter().zip(printed).filter(|(_, bytes)| !bytes.is_empty()) {
                let kept = self.files.begin(stream.file_name(&name).as_bytes()).and_then(|()| self.files.write(&bytes));
                self.files.end(kept.is_ok())?;
                kept.unwrap_or_else(|error| {
                    self.notice(slot, format!("what its `on_failure` printed is lost: {error}"))
                });
            }
        }
        slots.iter().try_for_each(|slot| self.take_files(*slot))
    }

    /// Returns whether the command is over, or is to be ended.
    fn hear_command(&mut self, call: &mut Call, printed: &mut [Vec<u8>; 2], most_bytes: usize) -> bool {
        let what = loop {
            match self.next_event(call) {
                None => return false,
                Some(ChannelEvent::Output { stream, bytes }) => {
                    let room = most_bytes - printed.iter().map(Vec::len).sum::<usize>();
                    printed[stream as usize].extend(&bytes[..bytes.len().min(room)]);
                    if bytes.len() > room {
                        break format!("was stopped after it had printed {}", format_size(most_bytes as u64));
                    }
                }
                Some(ChannelEvent::Closed(Ok(0))) => return true,
                Some(ChannelEvent::Closed(Ok(code))) => break format!("exited with {code}"),
                Some(ChannelEvent::Closed(Err(why))) => break format!("did not end: {why}"),
                Some(_) => {}
            }
        };
        self.notice(call.slot, format!("its `on_failure` {what}"));
        true
    }

    fn take_files(&mut self, slot: usize) -> Flow {
        let name = self.runner.books.world.spec(slot).name.clone();
        let mut call = self.open(slot, ChannelTarget::ReadFiles { path: GUEST_FOLDER.to_owned() });
        let (mut has_any, mut taken) = (false, Ok(()));
        let ran = self.run_until(|this| {
            while let Some(event) = this.next_event(&mut call) {
                taken = match &event {
                    ChannelEvent::File { path } => {
                        has_any = true;
                        this.files
                            .begin(&[name.as_bytes(), path.get(GUEST_FOLDER.len()..).unwrap_or_default()].concat())
                    }
                    ChannelEvent::Output { bytes, .. } => this.files.write(bytes),
                    // Most commands make no such folder.
                    ChannelEvent::Closed(Err(why)) if has_any => Err(io::Error::other(why.clone())),
                    _ => Ok(()),
                };
                if taken.is_err() || matches!(event, ChannelEvent::Closed(_)) {
                    return true;
                }
            }
            false
        })?;
        let taken = taken.map_err(|error| error.to_string()).and(ran.map_err(|time| format!("that took {time}")));
        self.files.end(taken.is_ok())?;
        taken.unwrap_or_else(|why| self.notice(slot, format!("{GUEST_FOLDER} was not collected in full: {why}")));
        Ok(())
    }
}
