//! Byte streams for outside clients, and for other members. Tasks pump each to and from ordinary files: pipes, a socket or result files.

pub(super) mod daemons;
mod exchanges;
mod exec;
mod files;
mod port;
pub(super) mod relay;
mod remote;

pub(super) use exec::{crash, is_callers, members_running};
pub use remote::run_remotely;

use super::{outbox, power};
use crate::{
    file::OpenFile,
    prelude::*,
    sched::{self, Events, NEVER, Task, TaskKind, WaitQueue},
};
use lockstep_device::{
    Channel as Target, FromGuest, Relayed, Stream,
    layout::{CHANNEL_WINDOW_BYTES, MAX_CHUNK_BYTES},
};

static CHANNELS: Global<RefCell<BTreeMap<u64, Rc<Channel>>>> = Global::new(RefCell::new(BTreeMap::new()));

#[derive(Default)]
struct Channel {
    id: u64,
    reads_files: bool,
    input: RefCell<VecDeque<u8>>,
    input_ended: Cell<bool>,
    credit: Cell<usize>,
    closed: Cell<bool>,
    changes: WaitQueue,
    tasks: RefCell<Vec<Rc<Task>>>,
    command: exec::Command,
    traffic: port::Traffic,
}

pub(super) fn open(id: u64, target: Target) {
    let reads_files = matches!(target, Target::ReadFiles { .. });
    let channel =
        Rc::new(Channel { id, reads_files, credit: Cell::new(CHANNEL_WINDOW_BYTES as usize), ..Channel::default() });
    CHANNELS.borrow_mut().insert(id, channel.clone());
    match target {
        Target::ReadFiles { path } => channel.serve(move |channel| channel.send_files(&path)),
        _ if !power::is_on() => channel.finish(Err("the member is powered off")),
        Target::Exec { command } => channel.run(command),
        Target::Connect { port } => channel.serve(move |channel| channel.forward(port)),
    }
}

/// Even a frozen member gives its files.
pub(super) fn is_collecting() -> bool {
    CHANNELS.borrow().values().any(|channel| channel.reads_files)
}

fn change(id: u64, events: Events, apply: impl FnOnce(&Channel)) {
    let channel = CHANNELS.borrow().get(&id).cloned();
    if let Some(channel) = channel {
        apply(&channel);
        channel.changes.notify(events);
    }
}

pub(super) fn add_input(id: u64, bytes: &[u8]) {
    change(id, Events::IN, |channel| {
        channel.input.borrow_mut().extend(bytes);
        channel.note_input(bytes);
    });
}

pub(super) fn end_input(id: u64) {
    change(id, Events::IN, |channel| {
        channel.input_ended.set(true);
        channel.note_input(&[]);
    });
}

pub(super) fn add_credit(id: u64, bytes: u32) {
    change(id, Events::OUT, |channel| {
        channel.credit.update(|credit| credit + bytes as usize);
        channel.command.note_output();
    });
}

/// The client has gone, or waits no longer.
pub(super) fn close(id: u64) {
    change(id, Events::HUP, |channel| {
        channel.command.kill_unless_exited();
        channel.finish(Err("the caller closed it"));
    });
}

pub(super) fn power_off() {
    relay::power_off();
    CHANNELS.take().values().for_each(|channel| channel.finish(Err("the member lost power")));
}

impl Channel {
    fn say(&self, message: &FromGuest) {
        match relay::caller_of(self.id) {
            Some(member) => relay::send(member, &Relayed::ToCaller(message.clone())),
            None => outbox::send(message),
        }
    }

    fn finish(&self, result: core::result::Result<i32, &str>) {
        if !self.closed.replace(true) {
            self.tell(&FromGuest::Closed { channel: self.id, result });
            CHANNELS.borrow_mut().remove(&self.id);
            self.tasks.take().iter().for_each(|task| task.set_interrupted(true));
        }
    }

    fn spawn(self: &Rc<Self>, work: impl FnOnce(&Rc<Self>) + 'static) {
        let channel = self.clone();
        let task = sched::spawn(TaskKind::Service, move || work(&channel));
        task.set_interrupted(self.closed.get());
        self.tasks.borrow_mut().push(task);
    }

    /// Does `work` in a task of its own, and ends the channel with its outcome.
    fn serve(self: &Rc<Self>, work: impl FnOnce(&Rc<Self>) -> Result<()> + 'static) {
        self.spawn(move |channel| match work(channel) {
            Ok(()) => channel.finish(Ok(0)),
            Err(Errno::ECONNREFUSED) => channel.finish(Err("nothing listens on that port")),
            Err(Errno::ENOENT) => channel.finish(Err("no such file or folder")),
            Err(Errno::ESRCH) => channel.finish(Err("the kernel makes it up as it is read")),
            Err(error) => channel.finish(Err(&format!("{error:?}"))),
        });
    }

    /// Waits until `holds` does, and fails if the channel ends first.
    fn wait_for(&self, events: Events, holds: impl Fn() -> bool) -> Result<()> {
        self.changes.retry(events, NEVER, || if holds() { Ok(()) } else { Err(Errno::EAGAIN) })
    }

    /// Sends what a file gives, to its end.
    fn send_from(&self, file: &OpenFile, stream: Stream) -> Result<()> {
        let mut buffer = vec![0; MAX_CHUNK_BYTES];
        loop {
            let len = file.read(None, &mut Writer::kernel(&mut buffer))?;
            if len == 0 {
                return Ok(());
            }
            self.wait_for(Events::OUT, || !self.closed.get() && self.credit.get() >= len)?;
            self.credit.update(|credit| credit - len);
            self.command.note_output();
            self.tell(&FromGuest::ChannelOutput { channel: self.id, stream, bytes: &buffer[..len] });
        }
    }

    /// Writes the client's input to a file, to its end.
    fn receive_into(&self, file: &OpenFile) -> Result<()> {
        loop {
            self.wait_for(Events::IN, || self.input_ended.get() || !self.input.borrow().is_empty())?;
            let len = self.input.borrow().len().min(MAX_CHUNK_BYTES);
            if len == 0 {
                return Ok(());
            }
            let bytes: Vec<_> = self.input.borrow_mut().drain(..len).collect();
            self.say(&FromGuest::Credit { channel: self.id, bytes: len as u32 });
            let mut rest = Reader::kernel(&bytes);
            while rest.remaining() > 0 {
                file.write(None, &mut rest)?;
            }
        }
    }
}
