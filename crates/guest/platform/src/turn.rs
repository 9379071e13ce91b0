//! The guest's end of the device: giving the turn back and waiting for the next.

use crate::{Global, copy, host, layout, space, timer};
use core::{cell::Cell, sync::atomic::Ordering};
use lockstep_device::{ClusterPage, Device, Phase};

/// The relay's bell at which the member waits. With none, it waits on its device.
static SEAT: Global<Cell<Option<u16>>> = Global::new(Cell::new(None));

/// Who has the turn next, and how they are woken.
#[derive(Clone, Copy)]
pub enum Next {
    Agent,
    AgentByBell,
    Member(u16),
}

pub fn device() -> &'static Device {
    // SAFETY: start-up maps it for good, any contents are valid, and it allows outside writes.
    unsafe { &*(layout::DEVICE as *const Device) }
}

pub fn cluster_page() -> &'static ClusterPage {
    // SAFETY: start-up maps it for good, any contents are valid, and it allows outside writes.
    unsafe { &*(layout::WARP_PAGE as *const ClusterPage) }
}

/// Waits for the member's first turn.
pub fn wait_for_first() {
    extern "C" fn wait(_: usize) {
        wait_for_grant();
    }
    space::on_home_stack(wait, 0);
}

/// Ends this turn and waits for the next. After a fork it returns in the source and in each copy.
pub fn park(seat: Option<u16>, next: Next) {
    static NEXT: Global<Cell<Next>> = Global::new(Cell::new(Next::Agent));
    extern "C" fn pass_and_wait(_: usize) {
        let relay = &cluster_page().relay;
        device().set(Phase::Agent);
        match NEXT.get() {
            Next::Agent => device().nudge(),
            Next::AgentByBell => relay.agent.ring(),
            Next::Member(seat) => {
                relay.holder.store(u32::from(seat) + 1, Ordering::Release);
                relay.members[usize::from(seat)].ring();
            }
        }
        wait_for_grant();
    }
    SEAT.set(seat);
    NEXT.set(next);
    timer::cancel_alarm();
    space::on_home_stack(pass_and_wait, 0);
}

/// Follows [`park`], which also returns for the agent to offer a freeze. `freeze` says whether it took the offer.
#[inline]
pub fn serve_freezes(freeze: impl Fn() -> bool) {
    extern "C" fn answer_and_wait(is_frozen: usize) {
        copy::discard_descriptors();
        device().pass(if is_frozen != 0 { Phase::Frozen } else { Phase::Agent });
        wait_for_grant();
    }
    while device().phase() == Ok(Phase::Freeze) {
        space::on_home_stack(answer_and_wait, freeze().into());
    }
}

/// Ends this turn and never takes another.
pub fn abandon() -> ! {
    device().pass(Phase::Agent);
    cluster_page().relay.agent.ring();
    while device().phase() == Ok(Phase::Agent) {
        device().wait(Phase::Agent, None);
    }
    host::exit(1)
}

fn wait_for_grant() {
    let (seat, relay) = (SEAT.get(), &cluster_page().relay);
    loop {
        let bell = seat.map(|seat| &relay.members[usize::from(seat)]).map(|bell| (bell, bell.rings()));
        if seat.is_some_and(|seat| relay.holder.load(Ordering::Acquire) == u32::from(seat) + 1) {
            return relay.holder.store(0, Ordering::Relaxed);
        }
        match device().phase() {
            Ok(Phase::Guest | Phase::Freeze) => return,
            Ok(Phase::Fork) => copy_member(),
            Ok(parked) => match bell {
                Some((bell, rings)) => bell.wait(rings, None),
                None => device().wait(parked, None),
            },
            Err(_) => host::exit(1),
        }
    }
}

fn copy_member() {
    let others_copied = space::copy_others();
    match copy::join_new_member() {
        Ok(copy::Side::Child) => space::forget_exiting(),
        outcome => {
            copy::discard_descriptors();
            device().pass(if others_copied && outcome.is_ok() { Phase::Agent } else { Phase::ForkFailed });
        }
    }
}
