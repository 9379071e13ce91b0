//! Whether random faults acted. One may rightly find its target absent, but its branch has then not survived it.
//! And a kind, process, path or port that never acts was not tested.

use crate::{Reach, run::met};
use lockstep_api::{DrawnFaults, word};
use lockstep_episode::{Action, Disk, Episode, Fault, Partition, Span};
use lockstep_record::{Outcome, Record, UnmetNeed};

/// Adds a run's random faults, by their kind and their process, path or port.
pub fn note<'a>(
    drawn: &mut DrawnFaults,
    reach: &mut Reach,
    faults: impl Iterator<Item = &'a Fault>,
    episode: &Episode,
    record: &Record,
) {
    let met = met(episode, record);
    for fault in faults {
        let Some((kind, members)) = fault.kind(episode.latency_ns) else { continue };
        let (name, is_used) = match fault.action.plain() {
            Action::Signal(signalling) => (format!("{} {}", word(kind), signalling.process), true),
            Action::Corrupt(corrupt) => (format!("{} {}", word(kind), corrupt.path), true),
            Action::Partition(Partition { port: Some(port), .. }) => {
                (format!("{} {port}", word(kind)), record.cut_ports.contains(&port))
            }
            Action::Disk(Disk { path: Some(path), .. }) => (format!("{} {path}", word(kind)), true),
            Action::Partition(_) | Action::Link(_) => (word(kind), !met_no_packet(fault, episode, record)),
            // A record does not say whose `run` or `undo` never ended, so only a run that missed nothing has tested one.
            Action::Run(run) => (format!("{} {}", word(kind), run.name), record.outcome != Some(Outcome::Untried)),
            Action::Pods(pods) => (format!("{} {}", word(kind), pods.labels), true),
            Action::Kill { .. }
            | Action::Restart { .. }
            | Action::Freeze { .. }
            | Action::Thaw { .. }
            | Action::Crash { .. }
            | Action::Relaunch { .. }
            | Action::Shutdown(_)
            | Action::Wipe(_)
            | Action::Readdress(_)
            | Action::Reset(_)
            | Action::Clock(_)
            | Action::Heal
            | Action::Disk(_)
            | Action::Throttle(_)
            | Action::Lookup(_)
            | Action::Add(_)
            | Action::Remove(_) => (word(kind), true),
        };
        for member in members {
            reach.note_fault(&episode.members[usize::from(member)].name, &name, is_used && met(fault));
        }
        // A role could be wrong too, whatever else the fault names.
        let pick =
            fault.group().map(|group| &group.pick).filter(|it| it.role.is_some() && fault.action.name() != "run");
        pick.into_iter().for_each(|pick| drawn.note(format!("{} {pick}", word(kind)), is_used && met(fault)));
        if pick.is_none() || name != word(kind) {
            drawn.note(name, is_used && met(fault));
        }
    }
}

fn met_no_packet(fault: &Fault, episode: &Episode, record: &Record) -> bool {
    let line = || fault.to_line(&Vec::from_iter(episode.members.iter().map(|member| member.name.clone())));
    record
        .unmet_needs
        .iter()
        .flatten()
        .any(|it| it.at_ns == fault.at_ns && it.need == UnmetNeed::PACKET && it.fault == line())
}

/// What the random faults of an episode, or of its branch with this index, came to.
pub fn drawn_faults(episode: &Episode, branch: Option<u32>, record: &Record) -> (DrawnFaults, Reach) {
    let (mut drawn, mut reach) = <(DrawnFaults, Reach)>::default();
    if record.outcome == Some(Outcome::Skipped) {
        return (drawn, reach);
    }
    let own = branch.into_iter().flat_map(|index| &episode.branches[index as usize].faults);
    let faults = Vec::from_iter(episode.faults.iter().chain(own).filter(|fault| fault.drawn).cloned());
    let spans = Span::pair(&faults, episode.latency_ns);
    note(&mut drawn, &mut reach, spans.iter().map(|span| &span.start), episode, record);
    record.outcome.into_iter().filter(|_| !faults.is_empty()).for_each(|outcome| reach.note_outcome(outcome));
    (drawn, reach)
}
