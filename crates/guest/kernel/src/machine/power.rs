//! Switching the member on and off.

use super::{channel, command, outbox, requests, shutdown};
use crate::{
    cgroup, entropy, fs, net, ns,
    prelude::*,
    process,
    sched::{self, clock},
    time, vfs,
};
use lockstep_device::{Boot, FromGuest};

static IS_ON: Global<Cell<bool>> = Global::new(Cell::new(false));
static BOOT: Global<RefCell<Option<Rc<Boot>>>> = Global::new(RefCell::new(None));
static BRANCH: Global<RefCell<String>> = Global::new(RefCell::new(String::new()));

/// The settings of the latest boot.
pub fn boot() -> Rc<Boot> {
    BOOT.borrow().clone().expect("the member has booted")
}

/// The name of the branch that this copy of the cluster runs.
pub fn branch() -> String {
    BRANCH.borrow().clone()
}

pub(super) fn set_branch(name: &str) {
    BRANCH.replace(name.to_owned());
}

pub fn is_on() -> bool {
    IS_ON.get()
}

/// How late an idle member may let a timer be.
#[inline]
pub(super) fn slack_ns() -> u64 {
    BOOT.borrow().as_ref().map_or(0, |boot| boot.slack_ns)
}

pub(super) fn switch_on(boot: Boot) {
    cut(Some(false));
    entropy::seed(boot.entropy);
    sched::dice::reseed();
    clock::boot(boot.date);
    sched::start_charging(boot.free_computing, boot.is_spread);
    sched::set_cpu_count(boot.cpus.into());
    set_branch(&boot.branch);
    BOOT.replace(Some(Rc::new(boot)));
    IS_ON.set(true);
    shutdown::note_power(true);
    net::power_on();
    fs::power_on();
    net::update_hosts();
    ns::power_on();
    vfs::follow::power_on();
    super::service::power_on();
    if !self::boot().service.is_held {
        command::start();
    }
}

pub(super) fn switch_off(lose_unsynced: Option<bool>) {
    if vfs::shared::take_unflushed() && lose_unsynced != Some(false) {
        outbox::send(&FromGuest::Found(Err("unflushed changes")));
    }
    cut(lose_unsynced);
    if BOOT.borrow().is_some() {
        fs::show_volumes();
    }
}

pub(super) fn wipe() {
    if vfs::shared::has_changed() {
        outbox::send(&FromGuest::Found(Err("changes to a shared volume")));
    }
    fs::wipe();
    super::service::wipe();
}

fn cut(lose_unsynced: Option<bool>) {
    halt();
    if BOOT.borrow().is_some() {
        fs::power_off(lose_unsynced);
    }
}

/// Ends all that runs, and leaves the files and mounts as they are.
pub(super) fn halt() {
    if IS_ON.replace(false) {
        shutdown::note_power(false);
        // The network goes first, so that closing sockets tells the peers nothing.
        net::power_off();
        end_all_processes();
        fs::dev::watchdog::power_off();
        time::power_off();
        vfs::follow::power_off();
        ns::power_off();
        cgroup::power_off();
        report_wakeups();
    }
}

/// Killed threads unwind without running any of their program, so the limit does not bind them.
fn end_all_processes() {
    command::power_off();
    channel::power_off();
    process::kill_all();
    requests::abandon_all();
    vfs::shared::settle_all();
    sched::run_killed();
}

pub(super) fn report_wakeups() {
    for (process, threads) in sched::accounts().iter() {
        for (owner, account) in threads {
            let (count, busy_ns) = (account.wakeups.take(), account.used_ns.take());
            if count + busy_ns > 0 {
                outbox::send(&FromGuest::Wakeups { process, owner, count, busy_ns });
            }
        }
    }
}
