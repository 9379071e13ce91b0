//! Byte streams for outside callers: commands, forwarded connections and result files.

use super::{outbox, power};
use crate::{
    file::{File, OpenFile, Stat, new_inode_number, no_offset},
    io::pipe,
    net,
    prelude::*,
    process::{self, Launch},
    sched::{self, Events, Task, TaskKind, WaitQueue},
    time::deadline_after,
    vfs::{self, tree::Body},
};
use linux_raw_sys::general::{O_RDONLY, O_WRONLY, PIPE_BUF, S_IFIFO};
use lockstep_device::{
    Channel as Target, FromGuest, Stream,
    layout::{CHANNEL_WINDOW_BYTES, MAX_CHUNK_BYTES, MAX_RESULT_PATH_BYTES},
};

/// How long a command's children may go on writing after it has exited. One that is a daemon may never close its output.
const LINGER_NS: u64 = 2_000_000_000;
/// That time begins anew if the caller has kept them waiting, until they have written more than a few pipes could hold.
const LINGER_BYTES: u64 = 4 << 20;

static CHANNELS: Global<RefCell<BTreeMap<u64, Rc<Channel>>>> = Global::new(RefCell::new(BTreeMap::new()));

#[derive(Default)]
struct Channel {
    id: u64,
    input: RefCell<VecDeque<u8>>,
    input_ended: Cell<bool>,
    credit: Cell<usize>,
    sent_bytes: Cell<u64>,
    /// A write has left it with no room.
    was_full: Cell<bool>,
    /// How many ends of its output are open.
    writers: Cell<usize>,
    /// That of a command whose children it still waits for.
    exit_code: Cell<Option<i32>>,
    closed: Cell<bool>,
    changes: WaitQueue,
    /// Its command's. It is stopped if the caller goes away before that has exited.
    session: Cell<Option<u32>>,
    tasks: RefCell<Vec<Rc<Task>>>,
}

pub(super) fn open(id: u64, target: Target) {
    let channel = Rc::new(Channel { id, credit: Cell::new(CHANNEL_WINDOW_BYTES as usize), ..Channel::default() });
    CHANNELS.borrow_mut().insert(id, channel.clone());
    match target {
        Target::ReadFiles { path } => channel.serve(move |channel| channel.send_files(&path)),
        _ if !power::is_on() => channel.finish(Err("the member is powered off")),
        Target::Exec { command } => channel.run(command),
        Target::Connect { port } => channel.serve(move |channel| channel.forward(port)),
    }
}

fn change(id: u64, events: Events, apply: impl FnOnce(&Channel)) {
    let channel = CHANNELS.borrow().get(&id).cloned();
    if let Some(channel) = channel {
        apply(&channel);
        channel.changes.notify(events);
    }
}

pub(super) fn add_input(id: u64, bytes: &[u8]) {
    change(id, Events::IN, |channel| channel.input.borrow_mut().extend(bytes));
}

pub(super) fn end_input(id: u64) {
    change(id, Events::IN | Events::HUP, |channel| channel.input_ended.set(true));
}

pub(super) fn add_credit(id: u64, bytes: u32) {
    change(id, Events::OUT, |channel| channel.credit.update(|credit| credit + bytes as usize));
}

/// The caller has gone.
pub(super) fn close(id: u64) {
    change(id, Events::HUP, |channel| {
        channel
            .session
            .take()
            .filter(|_| channel.exit_code.get().is_none())
            .into_iter()
            .for_each(process::kill_session);
        channel.finish(Err("the caller closed it"));
    });
}

/// Whether a caller's command leads this session.
pub(super) fn runs_session(leader: u32) -> bool {
    CHANNELS.borrow().values().any(|channel| channel.session.get() == Some(leader))
}

/// The children of commands that have exited would not finish until a thaw.
pub(super) fn freeze() {
    let channels: Vec<_> = CHANNELS.borrow().values().cloned().collect();
    channels.iter().for_each(|channel| channel.exit_code.get().into_iter().for_each(|code| channel.finish(Ok(code))));
}

pub(super) fn power_off() {
    CHANNELS.take().values().for_each(|channel| channel.finish(Err("the member lost power")));
}

impl Channel {
    fn finish(&self, result: core::result::Result<i32, &str>) {
        if !self.closed.replace(true) {
            let result = self.exit_code.get().map_or(result, Ok);
            outbox::send(&FromGuest::Closed { channel: self.id, result });
            CHANNELS.borrow_mut().remove(&self.id);
            self.tasks.take().iter().for_each(|task| task.set_interrupted(true));
            self.changes.notify(Events::HUP);
        }
    }

    /// A child such as `tee` may still be passing on what the command wrote.
    fn finish_after_output(self: Rc<Self>, code: i32) {
        if self.writers.get() == 0 || self.closed.get() {
            return self.finish(Ok(code));
        }
        self.exit_code.set(Some(code));
        outbox::send(&FromGuest::Lingering { channel: self.id, code });
        self.clone().spawn(move || {
            let most_bytes = self.sent_bytes.get() + LINGER_BYTES;
            let is_over = || if self.writers.get() == 0 { Ok(()) } else { Err(Errno::EAGAIN) };
            loop {
                self.was_full.set(!self.has_room());
                let is_late = self.changes.retry(Events::HUP, deadline_after(LINGER_NS), is_over) == Err(Errno::EAGAIN);
                if !is_late || !self.was_full.get() || self.sent_bytes.get() > most_bytes {
                    break self.finish(Ok(code));
                }
            }
        });
    }

    /// As in a pipe, a small write is never cut.
    fn has_room(&self) -> bool {
        self.credit.get() >= PIPE_BUF as usize
    }

    fn end(self: &Rc<Self>, stream: Option<Stream>) -> Rc<OpenFile> {
        self.writers.update(|count| count + usize::from(stream.is_some()));
        let end = End { channel: self.clone(), stream, inode: new_inode_number() };
        OpenFile::new(Rc::new(end), if stream.is_some() { O_WRONLY } else { O_RDONLY })
    }

    fn run(self: Rc<Self>, command: Vec<String>) {
        let (stdin, stdout, stderr) =
            (Some(self.end(None)), self.end(Some(Stream::Stdout)), self.end(Some(Stream::Stderr)));
        let channel = self.clone();
        let on_exit = Box::new(move |code| channel.finish_after_output(code));
        self.session.set(Some(process::launch(Launch { command, stdin, stdout, stderr, on_exit, prelude: || {} })));
    }

    fn spawn(&self, work: impl FnOnce() + 'static) {
        self.tasks.borrow_mut().push(sched::spawn(TaskKind::Service, work));
    }

    /// Does `work` in a task of its own, and ends the channel with its outcome.
    fn serve(self: Rc<Self>, work: impl FnOnce(&Rc<Self>) -> Result<()> + 'static) {
        self.clone().spawn(move || match work(&self) {
            Ok(()) => self.finish(Ok(0)),
            Err(Errno::ECONNREFUSED) => self.finish(Err("nothing listens on that port")),
            Err(Errno::ENOENT) => self.finish(Err("no such file or folder")),
            Err(Errno::ESRCH) => self.finish(Err("the kernel makes it up as it is read")),
            Err(error) => self.finish(Err(&format!("{error:?}"))),
        });
    }

    /// It ends once both directions have. The server gets a reset unless all of the input reaches it.
    fn forward(self: &Rc<Self>, port: u16) -> Result<()> {
        let (connection, sent) = (net::connect_local(port)?, Rc::new(Cell::new(None)));
        net::reset_on_close(&connection, true);
        let (channel, upstream, outcome) = (self.clone(), connection.clone(), sent.clone());
        self.spawn(move || {
            let pumped = pump(&channel.end(None), &upstream);
            if pumped.is_ok() && channel.input_ended.get() {
                net::reset_on_close(&upstream, false);
                net::shut_down_writing(&upstream);
            }
            outcome.set(Some(pumped));
            channel.changes.notify(Events::HUP);
        });
        pump(&connection, &self.end(Some(Stream::Stdout)))?;
        // A socket tells only one call of a reset, and a read that comes after that finds an end.
        if let Some(Err(error)) = sent.get().filter(|sent| *sent != Err(Errno::EPIPE)) {
            return Err(error);
        }
        if !self.closed.get() {
            outbox::send(&FromGuest::ChannelOutput { channel: self.id, stream: Stream::Stdout, bytes: &[] });
        }
        self.changes.retry(Events::HUP, lockstep_device::NEVER, || sent.get().unwrap_or(Err(Errno::EAGAIN)))
    }

    fn send_files(self: &Rc<Self>, path: &str) -> Result<()> {
        // How many are left out for each reason, and the first.
        let mut left_out = BTreeMap::new();
        for (path, found) in vfs::entries_under(path.as_bytes(), usize::MAX)? {
            let why = match (&found.inode().body, found.inode().regular()) {
                (Body::Symlink(_), _) => "links",
                (_, None) => continue,
                _ if path.len() > MAX_RESULT_PATH_BYTES => "files whose paths are too long",
                _ => {
                    let file = vfs::open_collected(found)?;
                    outbox::send(&FromGuest::ChannelFile { channel: self.id, path: &path });
                    pump(&file, &self.end(Some(Stream::Stdout)))?;
                    continue;
                }
            };
            left_out.entry(why).or_insert((0, path)).0 += 1;
        }
        for (why, (count, first)) in left_out {
            let first: String = String::from_utf8_lossy(&first).chars().take(200).collect();
            outbox::notice(&format!("{path} was not collected in full: {why} are left out ({count}, such as {first})"));
        }
        Ok(())
    }
}

/// Copies until end of file.
fn pump(from: &OpenFile, to: &OpenFile) -> Result<()> {
    let mut buffer = vec![0; MAX_CHUNK_BYTES];
    loop {
        let len = from.read(None, &mut Writer::kernel(&mut buffer))?;
        if len == 0 {
            return Ok(());
        }
        let mut rest = Reader::kernel(&buffer[..len]);
        while rest.remaining() > 0 {
            to.write(None, &mut rest)?;
        }
    }
}

/// A channel as a pipe: its input, or one of its output streams.
struct End {
    channel: Rc<Channel>,
    stream: Option<Stream>,
    inode: u64,
}

impl Drop for End {
    fn drop(&mut self) {
        if self.stream.is_some() && self.channel.writers.replace(self.channel.writers.get() - 1) == 1 {
            self.channel.changes.notify(Events::HUP);
        }
    }
}

impl File for End {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        no_offset(offset)?;
        let channel = &self.channel;
        channel.changes.retry(Events::IN, open.deadline_ns(), || {
            if self.poll().is_empty() && to.remaining() > 0 {
                return Err(Errno::EAGAIN);
            }
            let mut input = channel.input.borrow_mut();
            let len = to.write(input.as_slices().0)?;
            input.drain(..len);
            if len > 0 && !channel.closed.get() {
                outbox::send(&FromGuest::Credit { channel: channel.id, bytes: len as u32 });
            }
            Ok(len)
        })
    }

    fn write(&self, open: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        let stream = self.stream.filter(|_| offset.is_none()).ok_or(Errno::ESPIPE)?;
        let (channel, wanted) = (&self.channel, from.remaining());
        let outcome = channel.changes.retry(Events::OUT, open.deadline_ns(), || {
            while from.remaining() > 0 {
                if channel.closed.get() {
                    return Err(Errno::EPIPE);
                }
                let room = channel.has_room().then(|| channel.credit.get()).ok_or(Errno::EAGAIN)?;
                let bytes = from.read_vec(room.min(MAX_CHUNK_BYTES))?;
                channel.credit.set(room - bytes.len());
                channel.sent_bytes.update(|sent| sent + bytes.len() as u64);
                channel.was_full.update(|was_full| was_full || !channel.has_room());
                outbox::send(&FromGuest::ChannelOutput { channel: channel.id, stream, bytes: &bytes });
            }
            Ok(wanted)
        });
        if from.remaining() < wanted { Ok(wanted - from.remaining()) } else { outcome }
    }

    fn poll(&self) -> Events {
        let channel = &self.channel;
        let when = |holds: bool, events| if holds { events } else { Events::empty() };
        match self.stream {
            None => {
                when(!channel.input.borrow().is_empty(), Events::IN)
                    | when(channel.input_ended.get() || channel.closed.get(), Events::HUP)
            }
            Some(_) => when(channel.has_room(), Events::OUT) | when(channel.closed.get(), Events::ERR),
        }
    }

    fn wait_queue(&self) -> Option<&WaitQueue> {
        Some(&self.channel.changes)
    }

    fn stat(&self) -> Result<Stat> {
        Ok(Stat::anonymous(self.inode, S_IFIFO | 0o666))
    }

    fn name(&self) -> Vec<u8> {
        format!("pipe:[{}]", self.inode).into_bytes()
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        pipe::ioctl(if self.stream.is_none() { self.channel.input.borrow().len() } else { 0 }, request, argument)
    }
}
