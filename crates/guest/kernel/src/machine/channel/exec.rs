//! A caller's command, between three pipes. Its channel ends once it has exited and both outputs have ended.

use super::{CHANNELS, Channel, relay};
use crate::{
    file::OpenFile,
    io::pipe,
    prelude::*,
    process::{self, Launch, Process},
    sched::Events,
};
use lockstep_device::{FromGuest, Stream, layout::CHANNEL_WINDOW_BYTES};

#[derive(Default)]
pub(super) struct Command {
    pid: Cell<Option<u32>>,
    exit_code: Cell<Option<i32>>,
    open_outputs: Cell<u32>,
    outputs: RefCell<Vec<Weak<OpenFile>>>,
}

impl Command {
    /// What a command has left behind is a daemon, and stays.
    pub(super) fn kill_unless_exited(&self) {
        self.pid.get().filter(|_| self.exit_code.get().is_none()).into_iter().for_each(process::kill_session);
    }
}

/// Whether it descends from a command whose caller still listens.
pub fn is_callers(process: &Process) -> bool {
    CHANNELS.borrow().values().any(|channel| channel.command.pid.get() == Some(process.launch))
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
            // A daemon that logs after its caller has gone gets an error, and lives.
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
        self.command.pid.set(Some(process::launch(launch)));
    }

    /// What the pipes hold goes out now on a second window, so that no pause or power-off finds it still here.
    fn note_exit(&self, code: i32) {
        self.command.exit_code.set(Some(code));
        self.say(&FromGuest::CommandExited { channel: self.id, code });
        // A pipe may have been enlarged. Another member takes all of it, and the agent no more than the window.
        let outputs = self.command.outputs.take().into_iter().filter(|_| relay::caller_of(self.id).is_some());
        let held: usize = outputs.filter_map(|end| end.upgrade()).map(|end| pipe::unread_bytes(&end)).sum();
        self.credit.update(|credit| credit + held + CHANNEL_WINDOW_BYTES as usize);
        self.changes.notify(Events::OUT);
        self.finish_if_whole();
    }

    fn finish_if_whole(&self) {
        if let (Some(code), 0) = (self.command.exit_code.get(), self.command.open_outputs.get()) {
            self.finish(Ok(code));
        }
    }
}
