//! What the folder of results says of a batch's episodes, from the last time that they ran.

use super::{
    collect::{Slot, titles},
    destination::Destination,
    junit::Cases,
};
use crate::exit::{Exit, Result};
use itertools::Itertools;
use lockstep_api::{Outcome, Rerun, Submission};
use lockstep_episode::Episode;
use std::collections::HashSet;

struct Run {
    slot: Slot,
    title: String,
    name: String,
    outcome: Option<Outcome>,
    seed: Option<u64>,
}

/// Whether there is no reason to run it again.
fn is_settled(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Pass | Outcome::Skipped)
}

/// It is empty if the folder is.
pub struct Earlier(Vec<Run>);

impl Earlier {
    pub fn read(destination: &Destination, episodes: &[Episode], repeat: u32, numbered: bool) -> Result<Self> {
        if destination.out.read_dir().map_or(true, |mut entries| entries.next().is_none()) {
            return Ok(Self(Vec::new()));
        }
        let read = |((slot, title), (_, name)): ((Slot, String), (Slot, String))| {
            // Of a run and its `.again`, one that did not pass counts.
            let reports = destination.earlier_reports(&title)?;
            let report = reports.filter(|report| report.name == name).max_by_key(|it| !is_settled(it.outcome));
            let (outcome, seed) = report.map(|report| (report.outcome, report.seed)).unzip();
            Ok(Run { slot, title, name, outcome, seed: seed.flatten() })
        };
        let all = titles(episodes, repeat, numbered).zip(titles(episodes, repeat, false));
        all.take(Submission::MAX_SLOTS as usize).map(read).try_collect().map(Self)
    }

    pub fn failed(&self) -> Vec<String> {
        let failed = self.0.iter().filter(|run| matches!(run.outcome, Some(Outcome::Fail | Outcome::Timeout)));
        failed.map(|run| run.name.clone()).unique().take(Submission::MOST_FIRST).collect()
    }

    /// What is to run again, and what is left out. JUnit awaits only the first.
    pub fn unpassed(&self, cases: &mut Cases) -> Result<(Vec<Rerun>, HashSet<Slot>)> {
        let (passed, again): (Vec<_>, Vec<_>) = self.0.iter().partition(|run| run.outcome.is_some_and(is_settled));
        if !passed.is_empty() {
            cases.await_only(again.iter().map(|run| run.title.clone()));
            if again.is_empty() {
                return Err(Exit::PARTIAL.because("nothing was run, since every episode passed last time"));
            }
        }
        let rerun = |run: &Run| Rerun { name: run.name.clone(), repeat: run.slot.1, seed: run.seed };
        Ok((again.into_iter().map(rerun).collect(), passed.iter().map(|run| run.slot).collect()))
    }
}
