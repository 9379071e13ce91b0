//! Whether drawn faults acted. One may rightly find its target absent, but a kind or a process that never acts was not tested.

use crate::run::met;
use lockstep_api::{DrawnFaults, word};
use lockstep_episode::{Action, Branch, Episode, Fault, SweepAction};
use lockstep_record::Record;

/// Adds a run's drawn faults, by their kind and their process.
pub fn note<'a>(drawn: &mut DrawnFaults, faults: impl Iterator<Item = &'a Fault>, episode: &Episode, record: &Record) {
    let met = met(episode, record);
    for fault in faults {
        let Some((kind, _)) = SweepAction::of(&fault.action, episode.latency_ns) else { continue };
        let name = match &fault.action {
            Action::Signal(signalling) => format!("{} {}", word(kind), signalling.process),
            _ => word(kind),
        };
        drawn.note(name, met(fault));
    }
}

/// The faults that a sweep drew for a branch.
pub fn drawn_faults(episode: &Episode, branch: &Branch, record: &Record) -> DrawnFaults {
    let mut drawn = DrawnFaults::default();
    let is_numbered = branch.name.rsplit_once('-').is_some_and(|(_, number)| number.parse::<u16>().is_ok());
    if episode.sweeps.is_empty() || !is_numbered {
        return drawn;
    }
    // Faults are undone by a `restart` or a `relaunch` that the sweep might have drawn too.
    let starts = crate::run::pair(&branch.faults, episode.latency_ns);
    let is_drawn = |fault: &&Fault| episode.sweeps.iter().any(|it| it.could_draw(&fault.action, episode.latency_ns));
    note(&mut drawn, starts.iter().map(|span| &span.start).filter(is_drawn), episode, record);
    drawn
}
