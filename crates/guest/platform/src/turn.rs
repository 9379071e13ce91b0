//! The guest's end of the device: passing the turn on and waiting for the next.

use crate::{
    Global, copy, cpu, host, huge_pages, layout, meter,
    space::{self, Heir},
    timer,
};
use core::{cell::Cell, sync::atomic::Ordering};
use lockstep_device::{ClusterPage, Device, Door, Phase, Rest};

static SLOT: Global<Cell<usize>> = Global::new(Cell::new(0));

#[inline]
pub fn device() -> &'static Device {
    // SAFETY: start-up maps it for good, any contents are valid, and it allows outside writes.
    unsafe { &*(layout::DEVICE as *const Device) }
}

#[inline]
pub fn cluster_page() -> &'static ClusterPage {
    // SAFETY: start-up maps it for good, any contents are valid, and it allows outside writes.
    unsafe { &*(layout::WARP_PAGE as *const ClusterPage) }
}

/// The member's place in its host's windows.
#[inline]
pub fn slot() -> usize {
    SLOT.get()
}

#[inline]
pub(crate) fn door() -> &'static Door {
    &cluster_page().doors[slot()]
}

/// Waits for the member's first turn.
pub fn wait_for_first() {
    SLOT.set(device().slot.load(Ordering::Relaxed) as usize);
    extern "C" fn wait(_: usize) {
        wait_for_turn();
    }
    space::on_home_stack(wait, 0);
}

/// Ends the member's turn at this time of the host, and waits for its next, which begins in the `heir`'s process if there is one.
/// After a fork it returns in the source and in each copy.
pub fn park(rest: Rest, host_ns: u64, heir: Option<Heir>) {
    // From the end of the turn on, the agent may copy the kernel's memory, so that comes only on the private stack.
    extern "C" fn pass_and_wait(ending: usize) {
        // SAFETY: it is the address of `ending` below, which outlives this call.
        let (rest, host_ns, heir) = unsafe { *(ending as *const (Rest, u64, Option<Heir>)) };
        let (page, slot, lost_ns) = (cluster_page(), slot(), meter::take_lost_ns());
        door().set_waiter(heir.map_or_else(space::own_bell, Heir::appoint));
        let held = page.hold();
        let watch = page.watch(page.window.lane(slot)).map(|watch| (watch, door().bell().rings()));
        let starts = page.window.end_turn(slot, rest, host_ns);
        drop(held);
        let goes_on = page.wake(slot, &starts, host_ns);
        if heir.is_some() {
            page.may_yield(host_ns, lost_ns);
            if goes_on {
                page.give_turn(slot, host_ns);
            }
            return space::wait_for_baton();
        }
        if goes_on {
            return;
        }
        if let Some((watch, rings)) = watch {
            watch.wait_at(door(), rings);
            meter::note_spun();
        } else if !starts.ends_window {
            page.wait_in_line(slot, &host::private().turn_lines, host_ns, lost_ns);
        }
        wait_for_turn();
    }
    // With several lanes, the process that is awake watches for the turn.
    let ending = (rest, host_ns, heir.filter(|_| !cluster_page().window.has_lanes()).inspect(|_| _ = cpu::unload()));
    space::forget_givers();
    let had_ticked = timer::has_ticked();
    space::on_home_stack(pass_and_wait, &raw const ending as usize);
    Heir::forget();
    // A tick that met the member waiting awake is none of its programs'.
    if !had_ticked && timer::has_ticked() && cluster_page().window.has_lanes() {
        timer::take_tick();
    }
}

/// Follows [`park`], which also returns for the agent to ask for a chore. `serve` gives the phase to answer with.
#[inline]
pub fn serve_chores(serve: impl Fn(Phase) -> Phase) {
    extern "C" fn answer_and_wait(answer: usize) {
        // SAFETY: it is the address of `answer` below, which outlives this call.
        device().pass(unsafe { *(answer as *const Phase) });
        wait_for_turn();
    }
    while let Some(chore) = device().phase().ok().filter(|phase| is_chore(*phase)) {
        meter::restart();
        let answer = serve(chore);
        if chore == Phase::Freeze {
            copy::discard_descriptors();
        } else if chore == Phase::Save {
            cpu::unload();
        }
        space::on_home_stack(answer_and_wait, &raw const answer as usize);
    }
}

fn is_chore(phase: Phase) -> bool {
    use Phase::*;
    matches!(phase, Freeze | Survey | Reclaim | Remap | Save | Restore)
}

/// Gives the agent the turn, and never takes another.
pub fn abandon() -> ! {
    cluster_page().agent.ring();
    while device().phase() == Ok(Phase::Usual) {
        device().wait(Phase::Usual, None);
    }
    host::exit(lockstep_device::layout::BROKEN_EXIT_CODE as usize)
}

pub(crate) fn wait_for_turn() {
    let (door, own) = (door(), space::own_bell());
    loop {
        let rings = door.bells[own].rings();
        // A copy of the member has a new door.
        door.set_waiter(own);
        if door.claim() {
            return;
        }
        match device().phase() {
            Ok(phase) if is_chore(phase) => return,
            Ok(Phase::Fork) => copy_member(),
            Ok(_) => door.bells[own].wait(rings, None),
            Err(_) => host::exit(lockstep_device::layout::BROKEN_EXIT_CODE as usize),
        }
    }
}

fn copy_member() {
    let others_copied = space::copy_others();
    match copy::join_new_member() {
        Ok(copy::Side::Child) => {
            space::forget_exiting();
            huge_pages::forget();
        }
        outcome => {
            copy::discard_descriptors();
            device().pass(if others_copied && outcome.is_ok() { Phase::Usual } else { Phase::ForkFailed });
        }
    }
}
