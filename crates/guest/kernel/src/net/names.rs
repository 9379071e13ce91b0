//! What faults and stopped services have done to the members' names and addresses, and how `/etc/hosts` follows that.

use super::network;
use crate::{machine, prelude::*, sched::clock};
use alloc::collections::BTreeSet;
use core::{cell::LazyCell, net::Ipv4Addr};
use lockstep_device::{
    FromGuest,
    names::{LookupFault, LookupFlaw, Moves, Whereabouts},
};
use lockstep_netstack::{Changes, Lookups, Mishap, Stack};
use lockstep_routing::cluster::member_v4;

const FLAWS: [(Mishap, LookupFlaw); 3] =
    [(Mishap::DELAYED, LookupFlaw::Delay), (Mishap::FAILED, LookupFlaw::Error), (Mishap::STALE, LookupFlaw::Stale)];

/// It outlasts a power-off, and the stack of a container that starts again.
#[derive(Default)]
struct State {
    now: RefCell<Whereabouts>,
    lookups: Rc<RefCell<Lookups>>,
    /// How things stood when lookups became stale.
    stale: RefCell<Option<Whereabouts>>,
    is_faulty: Cell<bool>,
    /// What the agent has yet to hear of, since the fault came.
    untold: Cell<Mishap>,
    /// Each move that `/etc/hosts` may show.
    written: RefCell<BTreeSet<(Ipv4Addr, Ipv4Addr)>>,
    has_edited_hosts: Cell<bool>,
}

static STATE: Global<LazyCell<State>> = Global::new(LazyCell::new(State::default));

fn changes(Whereabouts { moves, absent }: &Whereabouts) -> Changes {
    let boot = machine::boot();
    let addresses =
        boot.service.addressing.iter().flat_map(|all| absent.iter().flat_map(|it| &all.members[usize::from(*it)]));
    Changes { absent: addresses.map(|(address, _)| *address).collect(), moves: moves.iter().copied().collect() }
}

/// Comes before a boot's first stack is made.
pub fn power_on() {
    let service = &machine::boot().service;
    STATE.now.replace(Whereabouts { moves: service.moves.clone(), absent: service.absent.clone() });
}

/// Brings the stack on the member's link up to date.
pub(super) fn inform(stack: &mut Stack) {
    stack.lookups = STATE.lookups.clone();
    stack.lookups.borrow_mut().stale = STATE.stale.borrow().as_ref().map(changes);
    stack.follow(changes(&STATE.now.borrow()));
}

fn spread() {
    if let Some(network) = network::of_machine() {
        inform(&mut network.stack.borrow_mut());
    }
}

pub fn set_absent(member: u16, is_absent: bool) {
    STATE.now.borrow_mut().absent.retain(|other| *other != member);
    STATE.now.borrow_mut().absent.extend(is_absent.then_some(member));
    spread();
}

pub fn set_moves(moves: Moves) {
    STATE.now.borrow_mut().moves = moves;
    spread();
    update_hosts();
}

pub fn set_lookup_fault(fault: LookupFault, now: Whereabouts) {
    let mut lookups = STATE.lookups.borrow_mut();
    (lookups.delay_ns, lookups.error_code, lookups.drops) = (fault.delay_ns, fault.error_code, fault.drops);
    lookups.done = Mishap::empty();
    drop(lookups);
    STATE.stale.replace_with(|then| fault.is_stale.then(|| then.take().unwrap_or(now)));
    STATE.is_faulty.set(fault != LookupFault::default());
    STATE.untold.set(if STATE.is_faulty.get() { Mishap::all() } else { Mishap::empty() });
    spread();
    update_hosts();
}

/// Tells the agent of the first answer that the fault has changed in each way.
#[inline]
pub(super) fn tell_of_mishaps() {
    if !STATE.untold.get().is_empty() {
        let new = STATE.untold.get() & STATE.lookups.borrow().done;
        STATE.untold.set(STATE.untold.get() - new);
        for (_, flaw) in FLAWS.into_iter().filter(|(mishap, _)| new.contains(*mishap)) {
            machine::send(&FromGuest::LookupMet { at_ns: clock::now(), flaw });
        }
    }
}

/// Has the lines that the boot wrote show where members are now. While lookups are faulty, those of other members are
/// comments, so that programs have to ask, unless they would ask a server that may not know them.
/// All other lines stay as they are.
pub fn update_hosts() {
    let needs_edits = STATE.is_faulty.get() || !STATE.now.borrow().moves.is_empty();
    if !machine::is_on() || !(needs_edits || STATE.has_edited_hosts.get()) {
        return;
    }
    STATE.has_edited_hosts.set(true);
    STATE.written.borrow_mut().extend(&STATE.now.borrow().moves);
    let (boot, now) = (machine::boot(), changes(&STATE.now.borrow()));
    let firsts = |name: &str| match &boot.service.addressing {
        Some(all) if name == boot.hostname() => all.members[usize::from(boot.index)].iter().map(|it| it.0).collect(),
        Some(_) => Vec::new(),
        None => Vec::from_iter(boot.members.iter().position(|it| it == name).map(|index| member_v4(index as u16))),
    };
    let hides = STATE.is_faulty.get() && crate::fs::asks_built_in_server();
    crate::fs::edit_hosts(|line| {
        let (address, name) = line.strip_prefix(HIDDEN).unwrap_or(line).split_once('\t')?;
        let address: Ipv4Addr = address.parse().ok()?;
        let first =
            firsts(name).into_iter().find(|it| *it == address || STATE.written.borrow().contains(&(*it, address)))?;
        let mark = if hides && name != boot.hostname() { HIDDEN } else { "" };
        Some(format!("{mark}{}\t{name}", now.present(first)))
    });
}

/// No program's own comment begins so.
const HIDDEN: &str = "# lookup fault: ";
