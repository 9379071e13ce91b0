//! `/run/lockstep/exec`: a process stands for a command in another member, with its standard streams and its exit code.

use super::{super::power, relay};
use crate::{
    file::{File, OpenFile, Stat, anonymous_stat},
    prelude::*,
    process,
    sched::{Events, NEVER, WaitQueue, clock},
    time::{SECOND_NS, deadline_after},
};
use lockstep_device::{
    Channel, FromGuest, LEFT_TO_DAEMONS, Relayed, Stream, ToGuest,
    layout::{CHANNEL_WINDOW_BYTES, MAX_CHUNK_BYTES, MAX_FAULT_BYTES},
};

const USAGE: &str = "usage: /run/lockstep/exec MEMBER COMMAND [ARGUMENT...]";
/// The exit code if the command's own is not known, as with `ssh`.
const FAILED: i32 = 255;
const MAX_ARGUMENT_BYTES: usize = MAX_FAULT_BYTES / 2;
/// Children that hold a command's output for longer than this, or print more, are cut off. Time spent waiting for the reader does not count.
const LONGEST_WAIT_NS: u64 = 60 * SECOND_NS;
const MOST_LATE_BYTES: usize = 32 << 20;

static CALLS: Global<RefCell<BTreeMap<u64, Weak<Call>>>> = Global::new(RefCell::new(BTreeMap::new()));

/// To close it kills the command, unless that has exited.
#[derive(Default)]
struct Call {
    channel: u64,
    member: u16,
    /// How much more input may be sent, until it has ended.
    credit: Cell<Option<usize>>,
    output: RefCell<VecDeque<(Stream, Vec<u8>)>>,
    exit: Cell<Option<Exit>>,
    is_open: Cell<bool>,
    changes: WaitQueue,
}

/// The command's exit, and what has come of its output since.
#[derive(Clone, Copy, Default, PartialEq)]
struct Exit {
    code: i32,
    waited_ns: u64,
    late_bytes: usize,
}

/// Starts the command that a process's arguments give. Each ends in a NUL.
pub fn run_remotely(arguments: &[u8]) -> Rc<dyn File> {
    let (mut call, parsed) = (Call::default(), parse(arguments));
    (call.channel, call.member) = (relay::new_channel(), parsed.as_ref().map_or(0, |(member, _)| *member));
    let call = Rc::new(call);
    match parsed {
        Ok((_, command)) => {
            call.is_open.set(true);
            call.credit.set(Some(CHANNEL_WINDOW_BYTES as usize));
            call.ask(ToGuest::Open { channel: call.channel, to: Channel::Exec { command } });
            CALLS.borrow_mut().insert(call.channel, Rc::downgrade(&call));
        }
        Err(why) => call.fail(&why),
    }
    call
}

fn parse(arguments: &[u8]) -> core::result::Result<(u16, Vec<String>), String> {
    let boot = power::boot();
    let words = str::from_utf8(arguments).or(Err("the command is not UTF-8"))?.split_terminator('\0');
    let words = Vec::from_iter(words.skip(1));
    let ([name, "--", command @ ..] | [name, command @ ..]) = &words[..] else { return Err(USAGE.into()) };
    match boot.members.iter().position(|member| member == name) {
        _ if command.is_empty() => Err(USAGE.into()),
        _ if !boot.guest_faults => Err("the episode must set `guest_faults = true` to allow this".into()),
        _ if arguments.len() > MAX_ARGUMENT_BYTES => {
            Err(format!("the command is over {} KiB; pass the data as its input", MAX_ARGUMENT_BYTES >> 10))
        }
        None => Err(format!("there is no member `{name}`; use one of: {}", boot.members.join(", "))),
        Some(member) => Ok((member as u16, command.iter().map(|word| word.to_string()).collect())),
    }
}

fn change(channel: u64, apply: impl FnOnce(&Call)) {
    let call = CALLS.borrow().get(&channel).and_then(Weak::upgrade);
    if let Some(call) = call.filter(|call| call.is_open.get()) {
        apply(&call);
        call.changes.notify(Events::IN);
    }
}

pub(super) fn hear(news: FromGuest) {
    match news {
        FromGuest::ChannelOutput { channel, stream, bytes } => {
            change(channel, |call| call.take_output(stream, bytes));
        }
        FromGuest::Credit { channel, bytes } => {
            change(channel, |call| call.credit.update(|credit| Some(credit? + bytes as usize)));
        }
        FromGuest::CommandExited { channel, code } => {
            change(channel, |call| call.exit.set(Some(Exit { code, ..Exit::default() })));
        }
        FromGuest::Closed { channel, result: Ok(_) } => change(channel, |call| call.is_open.set(false)),
        FromGuest::Closed { channel, result: Err(LEFT_TO_DAEMONS) } => change(channel, |call| {
            call.end("the command has exited, and what its children print from now on is dropped");
        }),
        FromGuest::Closed { channel, result: Err(why) } => change(channel, |call| call.fail(why)),
        _ => {}
    }
}

pub(super) fn lose_peer(member: u16) {
    let calls = Vec::from_iter(CALLS.borrow().values().filter_map(Weak::upgrade));
    for call in calls.iter().filter(|call| call.member == member) {
        change(call.channel, |call| {
            call.fail(&format!("{} is off, or lost power", power::boot().members[usize::from(member)]))
        });
    }
}

impl Call {
    fn ask(&self, order: ToGuest) {
        if self.is_open.get() {
            relay::send(self.member, &Relayed::FromCaller(order));
        }
    }

    fn take_output(&self, stream: Stream, bytes: &[u8]) {
        self.output.borrow_mut().push_back((stream, bytes.into()));
        self.exit.update(|exit| exit.map(|exit| Exit { late_bytes: exit.late_bytes + bytes.len(), ..exit }));
        if self.exit.get().is_some_and(|exit| exit.waited_ns > LONGEST_WAIT_NS || exit.late_bytes > MOST_LATE_BYTES) {
            self.cut_off("kept printing");
        }
    }

    fn cut_off(&self, what: &str) {
        self.ask(ToGuest::Close { channel: self.channel });
        self.fail(&format!("the command's children {what}, and are cut off; start a daemon with `>/dev/null 2>&1 &`"));
    }

    /// A command whose output is not whole has not succeeded.
    fn fail(&self, why: &str) {
        self.exit.update(|exit| exit.filter(|exit| exit.code != 0));
        self.end(why);
    }

    fn end(&self, why: &str) {
        self.is_open.set(false);
        self.output.borrow_mut().push_back((Stream::Stderr, format!("/run/lockstep/exec: {why}\n").into()));
    }

    /// Writes some of the oldest output. What a closed descriptor cannot take is dropped.
    fn print(&self, stream: Stream, mut bytes: Vec<u8>) -> Result<()> {
        let open = process::current().files().get(if stream == Stream::Stdout { 1 } else { 2 });
        let written = open.map_or(Ok(bytes.len()), |open| open.write(None, &mut Reader::kernel(&bytes)));
        let rest = bytes.split_off(written.unwrap_or(0));
        if !rest.is_empty() {
            self.output.borrow_mut().push_front((stream, rest));
        }
        self.ask(ToGuest::Credit { channel: self.channel, bytes: written? as u32 });
        Ok(())
    }

    fn pass_input(&self, input: Option<&OpenFile>, credit: usize) -> Result<()> {
        let (channel, mut bytes) = (self.channel, vec![0; credit.min(MAX_CHUNK_BYTES)]);
        match input.map_or(Ok(0), |open| open.read(None, &mut Writer::kernel(&mut bytes))) {
            Ok(len @ 1..) => {
                self.credit.update(|credit| Some(credit? - len));
                self.ask(ToGuest::Input { channel, bytes: &bytes[..len] });
            }
            Err(Errno::ERESTARTSYS) => return Err(Errno::ERESTARTSYS),
            _ => {
                self.credit.set(None);
                self.ask(ToGuest::InputEnd { channel });
            }
        }
        Ok(())
    }
}

impl File for Call {
    /// Passes input and output on until the command's end, and gives its exit code. It goes on where a signal interrupted it.
    fn ioctl(&self, _: &OpenFile, _: u32, _: Addr) -> Result {
        let input = process::current().files().get(0).ok();
        let queue = input.as_ref().and_then(|open| open.file.wait_queue());
        let _subscription = queue.map(|queue| queue.subscribe_current(Events::IN));
        let has_input = || input.as_ref().is_none_or(|open| open.file.poll().intersects(!Events::OUT));
        let usable_credit = || self.credit.get().filter(|credit| *credit > 0 && has_input());
        loop {
            let (exit, oldest) = (self.exit.get(), self.output.borrow_mut().pop_front());
            if let Some((stream, bytes)) = oldest {
                self.print(stream, bytes)?;
            } else if !self.is_open.get() {
                return Ok(exit.map_or(FAILED, |exit| exit.code) as usize);
            } else if let Some(credit) = usable_credit() {
                self.pass_input(input.as_deref(), credit)?;
            } else {
                let is_quiet = || self.output.borrow().is_empty() && self.is_open.get() && self.exit.get() == exit;
                let look = || if is_quiet() && usable_credit().is_none() { Err(Errno::EAGAIN) } else { Ok(()) };
                let (lingers, began_ns) = (exit.is_some(), clock::now());
                let woken =
                    self.changes.retry(Events::IN, if lingers { deadline_after(LONGEST_WAIT_NS) } else { NEVER }, look);
                let took_ns = if lingers { clock::now() - began_ns } else { 0 };
                self.exit.update(|exit| exit.map(|exit| Exit { waited_ns: exit.waited_ns + took_ns, ..exit }));
                match woken {
                    Err(Errno::EAGAIN) => self.cut_off("still held its output"),
                    woken => woken?,
                }
            }
        }
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"/run/lockstep/.exec".into()
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.ask(ToGuest::Close { channel: self.channel });
        CALLS.borrow_mut().remove(&self.channel);
    }
}
