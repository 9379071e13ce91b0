//! Tells daemons, which may hold a command's output for ever, from children whose output is yet to come.

use crate::{
    file::OpenFile,
    io::{pipe, writers},
    net,
    prelude::*,
    process::{self, Process},
};
use linux_raw_sys::general::SIGHUP;

/// Whether all that can write to these pipes are daemons. Silence does not show that, so each needs a sign of it.
pub(super) fn alone_hold(outputs: &[Rc<OpenFile>]) -> bool {
    let all = process::all();
    let holders = Vec::from_iter(all.iter().filter(|it| outputs.iter().any(|end| has_end_of(it, end))));
    let kin = all.iter().filter(|it| holders.iter().any(|holder| holder.launch == it.launch));
    let (signed, mut others): (Vec<_>, Vec<_>) = kin.partition(|it| shows_sign(it));
    // Its workers and the script that waits for it go with a daemon, and then each filter of their logs.
    let is_related = |it: &&Rc<Process>| {
        signed.iter().any(|daemon| it.is_or_descends_from(daemon) || daemon.is_or_descends_from(it))
    };
    others.retain(|it| !is_related(it));
    let is_daemons = |pid| process::find(pid).is_some_and(|it| is_related(&&it));
    let is_workers =
        |pid| process::find(pid).is_some_and(|it| signed.iter().any(|daemon| it.is_or_descends_from(daemon)));
    // Each with the last of its writes that passed on what no daemon wrote.
    let mut writers = Vec::from_iter(signed.iter().map(|daemon| (*daemon, None)));
    while let Some((writer, passed_on)) = writers.pop() {
        for filter in others.extract_if(.., |it| file(it, 0).is_some_and(|input| feeds(writer, &input))) {
            let strangers =
                writes(filter, 0).filter(|it| !is_by(it, writer) && !is_daemons(it.pid) && !is_workers(it.parent_pid));
            let owed = strangers.map(|write| write.number).chain(passed_on).max();
            let flush = last_flush(filter);
            if owed > flush && file(filter, 1).is_some_and(|output| pipe::is_one(&output)) {
                return false;
            }
            writers.push((filter, owed.and(flush)));
        }
    }
    // `sleep` has nothing to print, and one whose standard output is a file prints there.
    let is_mute = |holder: &Process| {
        holder.threads().iter().all(|thread| thread.name() == b"sleep")
            || file(holder, 1).is_some_and(|output| !pipe::is_one(&output))
    };
    !holders.is_empty() && holders.iter().all(|it| is_mute(it) || others.iter().all(|other| other.pid != it.pid))
}

/// A session counts only while its leader lives, since `su` too makes one for the command that it runs.
fn shows_sign(process: &Process) -> bool {
    process.session() == process.pid && process.numbers != process.launch
        || process.signals.ignored().has(SIGHUP)
        || process.open_files().iter().any(|it| net::is_serving(it))
}

fn writes(process: &Process, number: i32) -> impl Iterator<Item = writers::Write> {
    file(process, number).into_iter().flat_map(|end| pipe::latest_writes(&end))
}

fn is_by(write: &writers::Write, process: &Process) -> bool {
    [write.pid, write.parent_pid].contains(&process.pid)
}

/// Its last write, unless that was of a full buffer, after which it may hold more.
fn last_flush(filter: &Process) -> Option<u64> {
    let last = writes(filter, 1).filter(|write| is_by(write, filter)).max_by_key(|write| write.number)?;
    (!last.bytes.is_multiple_of(1024)).then_some(last.number)
}

/// Its own input does not count, which its siblings may have too.
fn feeds(process: &Process, end: &OpenFile) -> bool {
    [1, 2].into_iter().filter_map(|number| file(process, number)).any(|it| pipe::are_joined(&it, end))
}

fn has_end_of(process: &Process, end: &OpenFile) -> bool {
    process.open_files().iter().any(|it| pipe::are_joined(it, end))
}

fn file(process: &Process, number: i32) -> Option<Rc<OpenFile>> {
    process.threads().first()?.files().get(number).ok()
}
