//! Each namespace's network stack, tied to the others, the agent, the timers and the sockets' waiters.

use super::delay::Delay;
use crate::{
    entropy, machine,
    prelude::*,
    sched::{Events, NEVER, Timer, WaitQueue, clock},
    system::Buffered,
};
use core::cell::{LazyCell, Ref};
use lockstep_device::QuietAcks;
use lockstep_netstack::{Error, SocketId, Stack};
use lockstep_routing::{Destination, INITIAL, Namespace, NamespaceId, Refusal, Topology};

/// One namespace's stack. Sockets hold on to it, so one that outlives its boot cannot touch the next.
pub struct Network {
    pub id: NamespaceId,
    pub stack: RefCell<Stack>,
    /// What all of one boot's namespaces share.
    pub topology: Rc<RefCell<Topology>>,
    /// The waiters and the inode number of each socket that a program holds.
    held: RefCell<Vec<Option<(WaitQueue, u64)>>>,
    timer: Timer,
    /// Until a flush the timer only moves earlier, since most deadlines are gone again by then.
    timer_ns: Cell<u64>,
    on: Cell<bool>,
    is_used: Cell<bool>,
    buffered: Buffered,
    pub(super) delay: Delay,
    this: Weak<Self>,
}

/// A packet, and whom it is for.
type Crossing = (NamespaceId, Vec<u8>);

/// This boot's, while the member is on.
static NETWORKS: Global<RefCell<BTreeMap<NamespaceId, Weak<Network>>>> = Global::new(RefCell::new(BTreeMap::new()));
/// The one of them that is on the member's link.
static OF_MACHINE: Global<RefCell<Weak<Network>>> = Global::new(RefCell::new(Weak::new()));
/// Those that were used since the last flush.
static USED: Global<RefCell<Vec<Weak<Network>>>> = Global::new(RefCell::new(Vec::new()));
/// Packets between namespaces. They arrive before the call that sent them returns, as on Linux.
static CROSSING: Global<RefCell<VecDeque<Crossing>>> = Global::new(RefCell::new(VecDeque::new()));
/// What tracked connections and sets hold.
static FILTERS: Global<LazyCell<Filters>> = Global::new(LazyCell::new(Filters::new));

/// While filters hold this much, what has expired is freed this often. Otherwise it is not worth a warp.
const SWEEP_FROM_BYTES: usize = 1 << 20;
const SWEEP_EVERY_NS: u64 = 10_000_000_000;

struct Filters {
    buffered: Buffered,
    sweeper: Timer,
    will_sweep: Cell<bool>,
}

impl Filters {
    fn new() -> Self {
        let sweeper = Timer::new(|| {
            FILTERS.will_sweep.set(false);
            if let Some(network) = find(INITIAL) {
                network.topology.borrow_mut().sweep_filters(clock::now());
                network.count_filters();
            }
        });
        Self { buffered: Buffered::default(), sweeper, will_sweep: Cell::new(false) }
    }

    fn set_bytes(&self, bytes: usize) {
        self.buffered.set(bytes);
        let sweeps = bytes >= SWEEP_FROM_BYTES;
        if self.will_sweep.replace(sweeps) != sweeps {
            self.sweeper.set(if sweeps { clock::now() + SWEEP_EVERY_NS } else { NEVER });
        }
    }
}

impl From<Error> for Errno {
    fn from(error: Error) -> Self {
        Self(error as u32)
    }
}

impl From<Refusal> for Errno {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Errno(number) => Self(number),
            Refusal::Unsupported(what) => machine::unsupported(what, Self::EOPNOTSUPP),
            Refusal::Unknown(kind, name) => {
                machine::unsupported(&format!("{kind} {}", name.escape_ascii()), Self::EOPNOTSUPP)
            }
        }
    }
}

#[inline]
fn find(id: NamespaceId) -> Option<Rc<Network>> {
    if id == INITIAL { OF_MACHINE.borrow().upgrade() } else { NETWORKS.borrow().get(&id)?.upgrade() }
}

pub(super) fn of_machine() -> Option<Rc<Network>> {
    find(INITIAL)
}

impl Network {
    /// An empty stack on the member's link.
    pub fn of_machine() -> Rc<Self> {
        let boot = machine::boot();
        let stack = match boot.service.addressing.clone() {
            Some(addressing) => {
                Stack::with_addresses(boot.index, addressing.members, addressing.names, entropy::random())
            }
            None => Stack::new(boot.index, boot.members.clone(), entropy::random()),
        };
        let network = Self::new(stack.with_memory(boot.memory_bytes as usize));
        OF_MACHINE.replace(Rc::downgrade(&network));
        super::names::inform(&mut network.stack.borrow_mut());
        network
    }

    /// That of a new namespace.
    pub fn new_sibling(&self) -> Result<Rc<Self>> {
        Ok(Self::new(self.stack.borrow().new_sibling(entropy::random())?))
    }

    fn new(stack: Stack) -> Rc<Self> {
        Rc::new_cyclic(|this: &Weak<Self>| {
            let (id, topology, subject) = (stack.namespace(), stack.topology().clone(), this.clone());
            let timer = Timer::new(move || {
                if let Some(network) = subject.upgrade() {
                    network.timer_ns.set(NEVER);
                    network.with(|stack| stack.run_timers(clock::now()));
                }
            });
            let subject = this.clone();
            let delay = Delay::new(Timer::new(move || {
                if let Some(network) = subject.upgrade().filter(|network| network.on.get()) {
                    network.delay.release().into_iter().for_each(|(to, packet)| pass_on(to, packet));
                    network.with(|_| {});
                }
            }));
            NETWORKS.borrow_mut().insert(id, this.clone());
            let (stack, timer_ns, on, this) = (stack.into(), NEVER.into(), true.into(), this.clone());
            let (held, is_used, buffered) = Default::default();
            Self { id, stack, topology, held, timer, timer_ns, on, is_used, buffered, delay, this }
        })
    }

    pub fn require_on(&self) -> Result<()> {
        if self.on.get() { Ok(()) } else { Err(Errno::ENETDOWN) }
    }

    /// Its links, addresses and routes.
    pub fn tables(&self) -> Ref<'_, Namespace> {
        Ref::map(self.topology.borrow(), |topology| &topology[self.id])
    }

    /// Runs a call on the stack, and then sends its packets and wakes its waiters.
    pub fn with<T>(&self, call: impl FnOnce(&mut Stack) -> T) -> T {
        let result = self.step(call);
        while let Some((to, packet)) = next_crossing() {
            find(to).inspect(|network| network.step(|stack| stack.deliver_packet(clock::now(), &packet)));
        }
        result
    }

    fn step<T>(&self, call: impl FnOnce(&mut Stack) -> T) -> T {
        let mut stack = self.stack.borrow_mut();
        let result = call(&mut stack);
        while let Some((to, packet)) = stack.next_packet() {
            match to {
                _ if !self.on.get() => {}
                _ if self.delay.is_set() && to != Destination::Namespace(self.id) => self.delay.hold(to, packet),
                _ => pass_on(to, packet),
            }
        }
        self.set_timer(stack.deadline_ns().unwrap_or(NEVER).min(self.timer_ns.get()));
        self.buffered.set(stack.buffered_bytes());
        drop(stack);
        super::names::tell_of_mishaps();
        self.count_filters();
        if !self.is_used.replace(true) {
            USED.borrow_mut().push(self.this.clone());
        }
        while let Some((queue, events)) = self.next_wake_up() {
            queue.notify(events);
        }
        result
    }

    /// Holds what all namespaces' filters have against the member's memory.
    pub fn count_filters(&self) {
        if self.on.get() {
            FILTERS.set_bytes(self.topology.borrow().filter_bytes());
        }
    }

    fn next_wake_up(&self) -> Option<(WaitQueue, Events)> {
        let (mut stack, held) = (self.stack.borrow_mut(), self.held.borrow());
        core::iter::from_fn(|| stack.next_event())
            .find_map(|(id, ready)| Some((held.get(id)?.clone()?.0, Events::from_bits_retain(ready.bits()))))
    }

    fn set_timer(&self, deadline_ns: u64) {
        let deadline_ns = if self.on.get() { deadline_ns } else { NEVER };
        if self.timer_ns.replace(deadline_ns) != deadline_ns {
            self.timer.set(deadline_ns);
        }
    }

    /// Records who waits on a socket and its inode number, or that it was closed.
    pub fn set_holder(&self, id: SocketId, holder: Option<(WaitQueue, u64)>) {
        let mut held = self.held.borrow_mut();
        if held.len() <= id {
            held.resize(id + 1, None);
        }
        held[id] = holder;
    }

    /// Zero if no program holds the socket.
    pub fn inode_of(&self, id: SocketId) -> u64 {
        self.held.borrow().get(id).and_then(Option::as_ref).map_or(0, |&(_, inode)| inode)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if self.on.get() {
            NETWORKS.borrow_mut().remove(&self.id);
            self.topology.borrow_mut().empty_namespace(self.id);
            super::netlink::announce_changes();
        }
    }
}

#[inline]
fn pass_on(to: Destination, packet: Vec<u8>) {
    match to {
        Destination::Member(index) => machine::send_packet(index, &packet),
        Destination::Namespace(id) => CROSSING.borrow_mut().push_back((id, packet)),
    }
}

fn next_crossing() -> Option<Crossing> {
    CROSSING.borrow_mut().pop_front()
}

/// From here on nothing is sent and no timer is armed. The sockets are closed afterwards.
pub fn power_off() {
    OF_MACHINE.take();
    for network in NETWORKS.take().values().filter_map(Weak::upgrade) {
        network.on.set(false);
        network.set_timer(NEVER);
    }
    FILTERS.set_bytes(0);
    super::unix::power_off();
}

/// Has a branch draw other ports, and its rules other numbers, than its siblings.
pub fn reseed() {
    let networks = NETWORKS.borrow().values().filter_map(Weak::upgrade).collect::<Vec<_>>();
    networks.iter().for_each(|network| network.stack.borrow_mut().reseed(entropy::random()));
    find(INITIAL).inspect(|network| network.topology.borrow_mut().reseed(entropy::random()));
}

/// Whether any connection has bytes that its peer has yet to acknowledge.
pub fn is_sending() -> bool {
    let networks = NETWORKS.borrow().values().filter_map(Weak::upgrade).collect::<Vec<_>>();
    networks.iter().any(|it| it.with(|stack| stack.summaries(clock::now()).any(|socket| socket.send_queue > 0)))
}

/// Resets the connections that leave a namespace, or those with this port. The error says why there was none.
pub fn reset_connections(port: Option<u16>) -> core::result::Result<(), &'static str> {
    let networks = NETWORKS.borrow().values().filter_map(Weak::upgrade).collect::<Vec<_>>();
    match networks.iter().map(|it| it.with(|stack| stack.reset_connections(clock::now(), port))).sum() {
        0_usize if port.is_some() => Err("no connection with that port was open"),
        0 => Err("no connection was open"),
        _ => Ok(()),
    }
}

/// Takes an IP packet from the agent. It is called outside any task.
pub fn receive(packet: &[u8]) {
    if let Some(network) = find(INITIAL) {
        network.with(|stack| stack.receive_packet(clock::now(), packet));
    }
}

/// What quiet acknowledgements would do, if the member sleeps until `wake_ns`.
#[inline]
pub fn quiet_acks(wake_ns: u64) -> QuietAcks {
    match find(INITIAL).filter(|network| network.stack.borrow().only_notes_acks()) {
        Some(network) if wake_ns < network.timer_ns.get() => QuietAcks::CAN_WAIT,
        // With slack, one timer less can mean waking sooner.
        Some(_) if machine::boot().slack_ns == 0 => QuietAcks::MAY_CANCEL,
        _ => QuietAcks::AWAITED,
    }
}

/// Sends the acknowledgements that no reply has carried. It comes before the member sleeps or computes for long.
/// Returns whether a stack had been used since the last time.
#[inline]
pub fn flush() -> bool {
    let was_used = !USED.borrow().is_empty();
    let next_used = || USED.borrow_mut().pop();
    while let Some(used) = next_used() {
        let Some(network) = used.upgrade() else { continue };
        // An acknowledgement for another namespace may bring more data at once.
        while network.stack.borrow().owes_acknowledgement() {
            network.with(|stack| stack.flush(clock::now()));
        }
        network.set_timer(network.stack.borrow().deadline_ns().unwrap_or(NEVER));
        network.is_used.set(false);
    }
    was_used
}
