//! What an agent leaves to the next in its folder, as in an upgrade. The leader then has each cluster's
//! files handed in or deleted.

use super::{
    Node,
    leaving::HANDING_IN,
    parts::{Held, ended},
};
use crate::{Command, State, part::FAILURE_FILE};
use futures_util::future::join_all;
use lockstep_api::{
    Cause, ClusterId, Outcome, Record, Result,
    link::{Failed, PartState, Upload},
};
use lockstep_record::recording::replace;
use serde::de::DeserializeOwned;
use std::{fs, path::Path, sync::Arc};
use tokio::time::timeout;

/// In a shard's folder, as JSON, which a later build can read. The number is the version of its format.
pub const RECORD_FILE: &str = ".record-1";

fn read<T: DeserializeOwned>(file: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(file).ok()?).ok()
}

impl Node {
    /// Ends clients' clusters, so that their folders have all their output and their results.
    pub(super) async fn end_callers_clusters(&self) {
        let end = async |id| {
            let Some((part, _)) = self.part(id).ok().filter(|(_, it)| it.steered) else { return };
            let mut state = part.state();
            let has_ended = async { state.wait_for(|state| matches!(state, State::Ended(_))).await.is_ok() };
            let reason = format!("the agent of host {} was stopped", self.agent.name);
            // Any shard can end them all. The request fails if another shard has just done so.
            if matches!(timeout(HANDING_IN, part.command(Command::CutOff { reason })).await, Ok(Ok(_))) {
                has_ended.await;
            } else if timeout(HANDING_IN, has_ended).await.is_err() {
                part.remove().await;
            }
        };
        join_all(self.parts_that(|_| true).into_iter().map(end)).await;
    }

    /// Gives each client's cluster that has ended its record, without which the next agent deletes its folder.
    pub(super) fn leave_records(&self) {
        let leave = |id| {
            let ((part, _), stay) = (self.part(id).ok().filter(|(_, it)| it.steered)?, self.stay(id).ok()?);
            let State::Ended(record) = part.state().borrow().clone() else { return None };
            replace(&stay.folder.join(RECORD_FILE), &serde_json::to_vec(&record).ok()?).ok()
        };
        self.parts_that(|_| true).into_iter().filter_map(leave).count();
    }

    pub(super) fn hold_what_was_left(&self) {
        for &id in &self.data.left {
            let mut held = Held::new(self.stays.begin(id), Arc::default());
            let record: Option<Record> = read(&held.stay.folder.join(RECORD_FILE));
            let is_verdict =
                |it: &Record| it.outcome != Some(Outcome::ClusterFailed) && it.cause != Some(Cause::Cancelled);
            held.state =
                PartState::Left { has_record: record.is_some(), has_verdict: record.as_ref().is_some_and(is_verdict) };
            let failure = read(&held.stay.folder.join(FAILURE_FILE)).or_else(|| record?.failure());
            held.failed = failure.map(|failure| Failed::new(failure, <_>::default()));
            self.state.lock().parts.insert(id, held);
        }
    }

    pub(super) fn hand_in_left(self: &Arc<Self>, id: ClusterId, part: u16, stand_in: Box<Record>) -> Result<()> {
        let state = &mut *self.state.lock();
        let stay = state.parts.get(&id).filter(|held| held.state.is_left()).ok_or_else(ended)?.stay.clone();
        let (node, file) = (self.clone(), stay.folder.join(RECORD_FILE));
        tokio::spawn(stay.over.clone().run_until_cancelled_owned(async move {
            let mut record = read(&file).unwrap_or(stand_in);
            if let Err(error) = node.hand_in(id, part, Upload::Output).await {
                let why = format!("host {} could not hand in the output: {error}", node.agent.name);
                *record = Record::failed(Cause::HostFault, why);
            }
            node.state.lock().report(id, PartState::Ended(record, None));
        }));
        state.report(id, PartState::Uploading);
        Ok(())
    }
}
