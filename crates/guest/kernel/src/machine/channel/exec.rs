//! A client's command, between three pipes. Its channel ends once it has exited and both outputs have ended,
//! or are left to silent daemons.

use super::{CHANNELS, Channel, daemons, relay};
use crate::{
    file::OpenFile,
    io::pipe,
    ns::Pid,
    prelude::*,
    process::{self, Launch, Process},
    sched::{Events, clock},
    time::SECOND_NS,
};
use core::cell::OnceCell;
use lockstep_device::{
    FromGuest, LEFT_TO_DAEMONS, Stream,
    layout::{CHANNEL_WINDOW_BYTES, MAX_CHUNK_BYTES},
};

/// How long daemons must have been silent for an outside client to leave them, and for another member.
const SILENCES_NS: [u64; 2] = [2 * SECOND_NS, 5 * SECOND_NS];

#[derive(Default)]
pub(super) struct Command {
    pid: OnceCell<Pid>,
    exit_code: Cell<Option<i32>>,
    open_outputs: Cell<u32>,
    silent_since_ns: Cell<u64>,
    outputs: RefCell<Vec<Weak<OpenFile>>>,
}

impl Command {
    pub(super) fn note_output(&self) {
        self.silent_since_ns.set(clock::now());
    }

    /// What a command has left behind is a daemon, and stays.
    pub(super) fn kill_unless_exited(&self) {
        self.pid.get().filter(|_| self.exit_code.get().is_none()).inspect(|pid| process::kill_session(pid.id()));
    }
}

/// Whether it descends from a command whose client still listens.
pub fn is_callers(process: &Process) -> bool {
    CHANNELS.borrow().values().any(|channel| channel.command.pid.get() == Some(&process.launch))
}

/// The members that await the exit of a command from which one of these descends.
pub fn members_running(processes: &[Rc<Process>]) -> impl Iterator<Item = u16> + use<> {
    let channels = CHANNELS.borrow();
    let is_reached = |it: &&Rc<Channel>| processes.iter().any(|process| it.command.pid.get() == Some(&process.launch));
    let running = channels.values().filter(|it| it.command.exit_code.get().is_none()).filter(is_reached);
    Vec::from_iter(running.filter_map(|it| relay::caller_of(it.id))).into_iter()
}

/// The end of the children that a command has left must not pass for the end of their output.
pub fn crash() {
    let channels: Vec<_> = CHANNELS.borrow().values().cloned().collect();
    let exited = channels.iter().filter(|channel| channel.command.exit_code.get().is_some());
    exited.for_each(|channel| channel.finish(Err("the member's processes were killed")));
}

impl Channel {
    pub(super) fn run(self: Rc<Self>, command: Vec<String>) {
        let [stdin, input] = pipe::pair(0);
        // A command may close its input at any time.
        self.spawn(move |channel| _ = channel.receive_into(&input));
        let [stdout, stderr] = [Stream::Stdout, Stream::Stderr].map(|stream| {
            let [output, written] = pipe::pair(0);
            // A daemon that logs after its client has gone gets an error, and lives.
            pipe::never_signal(&written);
            self.command.open_outputs.update(|count| count + 1);
            self.command.outputs.borrow_mut().push(Rc::downgrade(&output));
            self.spawn(move |channel| {
                if channel.send_from(&output, stream).is_ok() {
                    channel.command.open_outputs.update(|count| count - 1);
                    channel.finish_if_whole();
                }
            });
            written
        });
        let channel = self.clone();
        let on_exit = Box::new(move |code| channel.note_exit(code));
        let launch = Launch { stdin: Some(stdin), ..Launch::new(command, [stdout, stderr], on_exit) };
        self.command.pid.get_or_init(|| process::launch(launch));
    }

    /// What the pipes hold goes out now on a second window, so that no pause or power-off finds it still here.
    fn note_exit(self: &Rc<Self>, code: i32) {
        self.command.exit_code.set(Some(code));
        self.say(&FromGuest::CommandExited { channel: self.id, code });
        // A pipe may have been enlarged. Another member takes all of it, and the agent no more than the window.
        let outputs = self.outputs().into_iter().filter(|_| relay::caller_of(self.id).is_some());
        let held: usize = outputs.map(|end| pipe::unread_bytes(&end)).sum();
        self.credit.update(|credit| credit + held + CHANNEL_WINDOW_BYTES as usize);
        self.changes.notify(Events::OUT);
        self.finish_if_whole();
        if !self.closed.get() {
            self.spawn(|channel| channel.leave_to_daemons());
        }
    }

    fn outputs(&self) -> Vec<Rc<OpenFile>> {
        self.command.outputs.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn leave_to_daemons(&self) {
        let silence_ns = SILENCES_NS[usize::from(relay::caller_of(self.id).is_some())];
        let due_ns = || self.command.silent_since_ns.get() + silence_ns;
        self.command.note_output();
        while self.changes.retry(Events::HUP, due_ns(), || Err::<(), _>(Errno::EAGAIN)) == Err(Errno::EAGAIN)
            && !self.closed.get()
        {
            if clock::now() < due_ns() {
                continue;
            }
            // Output that waits for a slow client is no silence.
            let outputs = self.outputs();
            let is_drained =
                self.credit.get() >= MAX_CHUNK_BYTES && outputs.iter().all(|end| pipe::unread_bytes(end) == 0);
            if is_drained && daemons::alone_hold(&outputs) {
                return self.finish(Err(LEFT_TO_DAEMONS));
            }
            self.command.note_output();
        }
    }

    fn finish_if_whole(&self) {
        if let (Some(code), 0) = (self.command.exit_code.get(), self.command.open_outputs.get()) {
            self.finish(Ok(code));
        }
    }
}
