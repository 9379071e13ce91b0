//! The evidence of a search's findings. No branch collects any, so each finding is replayed once for its own.

use crate::{
    exit::{Exit, Result},
    inspect::Results,
    run::save::Fetched,
};
use futures_util::TryStreamExt;
use lockstep_api::{Batch, ClusterId, Outcome, Report, Submission, Verdict};
use lockstep_client::Client;
use lockstep_episode::Episode;
use lockstep_evidence::FOLDER;
use std::fs;

/// Whether any member of a search's episodes has an `on_failure`. A retry has two episodes.
pub async fn is_collected(client: &Client, search: &str) -> bool {
    let has_command = |episode: Episode| episode.members.iter().any(|member| !member.on_failure.is_empty());
    let last = async { client.submitted_episode(search, 1).await.or(client.submitted_episode(search, 0).await) };
    last.await.is_ok_and(has_command)
}

pub async fn replay(client: &Client, finding: ClusterId, name: &str) -> Result<Verdict> {
    let episode = Episode { spread: None, ..Results::Farm(client.clone(), finding).replay().await? }.named(name);
    let labels = [(Batch::REPLAY_LABEL.to_owned(), finding.to_string())].into();
    let batch =
        client.submit(&lockstep_api::random_name(), &Submission { labels, ..Submission::of(vec![episode]) }).await?;
    match client.verdicts(&batch.id, true).try_next().await? {
        Some(verdict) if matches!(verdict.report.outcome, Outcome::Fail | Outcome::Timeout) => Ok(verdict),
        Some(verdict) => Err(Exit::SERVICE.because(verdict.report.reason.unwrap_or_default())),
        None => Err(Exit::SERVICE.because("its replay gave no verdict")),
    }
}

/// Gives a finding the evidence of its replay, with what that shows and the notices of its collection.
pub async fn add(client: &Client, replay: &Verdict, fetched: &mut Fetched, report: &mut Report) -> Result<()> {
    let download = tempfile::tempdir_in(fetched.draft.path())?;
    client.save_output(replay.cluster, download.path()).await?;
    if download.path().join(FOLDER).exists() {
        fs::rename(download.path().join(FOLDER), fetched.draft.path().join(FOLDER))?;
    }
    (fetched.record.clues, report.clues) = (replay.report.clues.clone(), replay.report.clues.clone());
    report.notices.clone_from(&replay.report.notices);
    Ok(())
}
