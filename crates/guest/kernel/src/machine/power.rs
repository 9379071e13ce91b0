//! Booting the member's command, and switching the member off.

use super::{channel, console, outbox, requests};
use crate::{
    entropy, fs, net, ns,
    prelude::*,
    process::{self, Launch},
    sched::{self, TaskKind, clock},
};
use lockstep_device::{Boot, FromGuest, Stream};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Power {
    Off,
    On,
    /// The command has exited with this code, and what is left of its processes must go.
    Exited(i32),
    /// Only the network stack runs, until what was sent has been delivered.
    Draining,
}

static POWER: Global<Cell<Power>> = Global::new(Cell::new(Power::Off));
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

/// Whether programs may run.
pub(super) fn is_on() -> bool {
    POWER.get() == Power::On
}

pub(super) fn has_network() -> bool {
    POWER.get() != Power::Off
}

pub(super) fn switch_on(boot: Boot) {
    switch_off(Some(false));
    entropy::seed(boot.entropy);
    clock::boot(boot.epoch_ns);
    set_branch(&boot.branch);
    let command = boot.command.clone();
    BOOT.replace(Some(Rc::new(boot)));
    POWER.set(Power::On);
    fs::power_on();
    ns::power_on();
    let on_exit = Box::new(|code| {
        if is_on() {
            POWER.set(Power::Exited(code));
        }
    });
    let (stdout, stderr) = (console::open(Stream::Stdout), console::open(Stream::Stderr));
    process::launch(Launch { command, stdin: None, stdout, stderr, on_exit });
}

pub(super) fn switch_off(lose_unsynced: Option<bool>) {
    let was = POWER.replace(Power::Off);
    if was != Power::Off {
        // The network goes first, so that closing sockets tells the peers nothing.
        net::power_off();
        end_all_processes();
        ns::power_off();
        report_wakeups();
    }
    if BOOT.borrow().is_some() {
        fs::power_off(lose_unsynced);
    }
}

/// Killed threads unwind without running any of their program, so the limit does not bind them.
fn end_all_processes() {
    channel::power_off();
    process::kill_all();
    requests::abandon_all();
    while sched::run_next(TaskKind::Service) || sched::run_next(TaskKind::Thread) {}
}

/// Moves a member whose command has exited toward power-off. Called between tasks.
#[inline]
pub(super) fn wind_down() {
    if let Power::Exited(code) = POWER.get() {
        POWER.set(Power::Draining);
        end_all_processes();
        outbox::send_in_flight(&FromGuest::Exited { code });
    }
    if POWER.get() == Power::Draining && net::is_drained() {
        switch_off(Some(false));
        outbox::send_in_flight(&FromGuest::PoweredOff);
    }
}

pub(super) fn report_wakeups() {
    for (owner, account) in sched::accounts().iter().filter(|(_, account)| account.busy_ns.get() > 0) {
        outbox::send(&FromGuest::Wakeups { owner, count: account.wakeups.take(), busy_ns: account.busy_ns.take() });
    }
}
