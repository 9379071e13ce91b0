//! The changes to a batch that are still on their way to the store.
//!
//! A reader takes them back from what memory says. So it waits for no commit, and yet shows all that has been committed
//! and nothing else.

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lockstep_api::{Batch, Outcome, Result};
use std::collections::VecDeque;

/// Ready once some writes are durable.
pub type Commit = Shared<BoxFuture<'static, Result<()>>>;

pub fn has_landed(commit: &Commit) -> bool {
    // A task that has used up its turn would be told to wait, even for what is ready.
    tokio::task::unconstrained(commit.clone()).now_or_never().is_some_and(|landed| landed.is_ok())
}

pub enum Change {
    Submitted,
    Placed,
    Verdict(Outcome),
    /// It was cancelled, ended or removed, and looked like this before.
    From(Box<Batch>),
}

/// The oldest first.
#[derive(Default)]
pub struct Uncommitted {
    changes: VecDeque<(Commit, Change)>,
    /// Their writes have yet to be queued.
    staged: Vec<Change>,
}

impl Uncommitted {
    pub fn stage(&mut self, change: Change) {
        self.staged.push(change);
    }

    /// Takes the commit of what has been staged.
    pub fn await_commit(&mut self, commit: Commit) {
        while self.changes.front().is_some_and(|(commit, _)| has_landed(commit)) {
            self.changes.pop_front();
        }
        self.changes.extend(self.staged.drain(..).map(|change| (commit.clone(), change)));
    }

    /// How a batch is in the store, given how it is in memory.
    pub fn undo(&self, now: Option<Batch>) -> Option<Batch> {
        let pending = self.changes.iter().rev().take_while(|(commit, _)| !has_landed(commit));
        pending.fold(now, |batch, (_, change)| match change {
            Change::Submitted => None,
            Change::From(before) => Some(Batch::clone(before)),
            Change::Placed => batch.map(|batch| {
                // It may have been put back since.
                let placed = batch.running.min(1);
                Batch { queued: batch.queued + placed, running: batch.running - placed, ..batch }
            }),
            Change::Verdict(outcome) => batch.map(|mut batch| {
                *match outcome {
                    Outcome::Pass => &mut batch.passed,
                    Outcome::Untried => &mut batch.untried,
                    Outcome::Skipped => &mut batch.skipped,
                    Outcome::Fail => &mut batch.failed,
                    Outcome::Timeout => &mut batch.timed_out,
                    Outcome::Incomplete => &mut batch.incomplete,
                    Outcome::ClusterFailed => &mut batch.cluster_failed,
                } -= 1;
                Batch { running: batch.running + 1, ..batch }
            }),
        })
    }
}
