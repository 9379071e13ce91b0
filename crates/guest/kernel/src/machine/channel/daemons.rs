//! Tells daemons, which may hold a command's output for ever, from children whose output is yet to come.

use crate::{
    file::OpenFile,
    io::pipe,
    net,
    prelude::*,
    process::{self, Process},
};
use linux_raw_sys::general::SIGHUP;

/// Whether all that can write to these pipes are daemons. Silence does not show that, so each needs a sign of it.
pub(super) fn alone_hold(outputs: &[Rc<OpenFile>]) -> bool {
    let files = |process: &Process| {
        let table = process.threads().first().map(|thread| thread.files());
        Vec::from_iter(table.iter().flat_map(|table| table.numbers().into_iter().flat_map(|fd| table.get(fd))))
    };
    let all = process::all();
    let shows_sign = |process: &&Rc<Process>| {
        process.session() != process.launch
            || process.signals.ignored().has(SIGHUP)
            || files(process).iter().any(|it| net::is_listening(it))
    };
    let holds =
        |process: &&Rc<Process>| files(process).iter().any(|it| outputs.iter().any(|end| pipe::are_joined(it, end)));
    let holders = Vec::from_iter(all.iter().filter(holds));
    let is_kin = |process: &&Rc<Process>| holders.iter().any(|holder| holder.launch == process.launch);
    let daemons = Vec::from_iter(all.iter().filter(is_kin).filter(shows_sign));
    // Its workers, the script that waits for it, and a filter of its log go with a daemon.
    let goes_with = |holder: &Rc<Process>, daemon: &Rc<Process>| {
        let input = holder.threads().first().and_then(|thread| thread.files().get(0).ok());
        holder.is_or_descends_from(daemon)
            || daemon.is_or_descends_from(holder)
            || input.is_some_and(|input| files(daemon).iter().any(|it| pipe::are_joined(it, &input)))
    };
    // `sleep` has nothing to print.
    let is_mute = |holder: &Process| holder.threads().iter().all(|thread| thread.name() == b"sleep");
    !holders.is_empty() && holders.iter().all(|it| is_mute(it) || daemons.iter().any(|daemon| goes_with(it, daemon)))
}
