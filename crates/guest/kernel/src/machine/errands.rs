//! The commands that the agent runs for a fault: to ask for a role, to find or hit pods, or the user's own action.

use super::{console, service};
use crate::{
    prelude::*,
    process::{self, Launch},
};
use lockstep_device::service::{Errand, News, Overrides};

/// The first processes of those that run, by their ids.
static RUNNING: Global<RefCell<BTreeMap<u32, u32>>> = Global::new(RefCell::new(BTreeMap::new()));

pub(super) fn run(Errand { id, command, as_root, kept_bytes }: Errand) {
    service::once_mounted(move || {
        let output = console::Tail::of(kept_bytes as usize);
        let outputs = [output.open(), output.open()];
        let on_exit = Box::new(move |code| {
            if RUNNING.borrow_mut().remove(&id).is_some() {
                service::tell(News::ErrandEnded { id, code, output: output.take() });
            }
        });
        let overrides = Overrides { user: as_root.then(|| "0:0".into()), ..Overrides::default() };
        let first = process::launch(Launch { overrides, ..Launch::new(command, outputs, on_exit) });
        RUNNING.borrow_mut().insert(id, first.id());
    });
}

/// Whether it descends from one that still runs.
pub(super) fn is_of_one(process: &process::Process) -> bool {
    RUNNING.borrow().values().any(|first| *first == process.launch.id())
}

pub(super) fn kill(id: u32) {
    let first = RUNNING.borrow_mut().remove(&id);
    first.into_iter().for_each(process::kill_session);
}

pub(super) fn power_off() {
    RUNNING.take();
}
