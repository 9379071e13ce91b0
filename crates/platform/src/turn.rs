//! The guest's end of the device: giving the turn back and waiting for the next.

use crate::{copy, host, layout, space, timer};
use lockstep_device::{Device, Phase, WarpPage};

pub fn device() -> &'static Device {
    // SAFETY: start-up maps it for good, any contents are valid, and it allows outside writes.
    unsafe { &*(layout::DEVICE as *const Device) }
}

pub fn warp_page() -> &'static WarpPage {
    // SAFETY: start-up maps it for good, and it is made of atomics.
    unsafe { &*(layout::WARP_PAGE as *const WarpPage) }
}

/// Waits for the member's first turn.
pub fn wait_for_first() {
    extern "C" fn wait(_: usize) {
        wait_for_grant();
    }
    space::on_home_stack(wait, 0);
}

/// Ends this turn and waits for the next. After a fork it returns in the source and in each copy.
pub fn park() {
    extern "C" fn pass_and_wait(_: usize) {
        device().pass(Phase::Agent);
        wait_for_grant();
    }
    timer::cancel_alarm();
    space::on_home_stack(pass_and_wait, 0);
}

/// Ends this turn and never takes another.
pub fn abandon() -> ! {
    device().pass(Phase::Agent);
    while device().phase() == Ok(Phase::Agent) {
        device().wait(Phase::Agent, None);
    }
    host::exit(1)
}

fn wait_for_grant() {
    loop {
        match device().phase() {
            Ok(Phase::Guest) => return,
            Ok(Phase::Fork) => copy_member(),
            Ok(parked) => device().wait(parked, None),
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
