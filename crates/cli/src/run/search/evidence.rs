//! The evidence of a search's findings. No branch collects any, so each finding is replayed once for its own.

use crate::{
    exit::{Exit, Result},
    folder::{ResultFolder, draft::Draft, listing},
    inspect::Results,
};
use futures_util::TryStreamExt;
use lockstep_api::{Batch, ClusterId, HostState, Report, Submission, Verdict};
use lockstep_client::Client;
use lockstep_episode::Episode;
use lockstep_evidence::FOLDER;
use std::{
    fs,
    time::{Duration, Instant},
};

const HOSTS_GAP: Duration = Duration::from_secs(1);

/// Whether any member of a search's episodes has an `on_failure`. A retry has two episodes.
pub async fn is_collected(client: &Client, search: &str) -> bool {
    let has_command = |episode: Episode| episode.members.iter().any(|member| !member.on_failure.is_empty());
    let last = async { client.submitted_episode(search, 1).await.or(client.submitted_episode(search, 0).await) };
    last.await.is_ok_and(has_command)
}

/// Returns once the farm has had no host up for this long.
pub async fn lack_of_hosts(client: &Client, patience: Duration) {
    let mut since = Instant::now();
    loop {
        if !client.hosts().await.is_ok_and(|hosts| hosts.iter().all(|host| host.state != HostState::Up)) {
            since = Instant::now();
        } else if since.elapsed() >= patience {
            return;
        }
        tokio::time::sleep(HOSTS_GAP).await;
    }
}

/// If `give_up` comes first, the replay is cancelled for the reason that it gives.
pub async fn replay(
    client: &Client,
    finding: ClusterId,
    name: &str,
    give_up: impl Future<Output = &str>,
) -> Result<Verdict> {
    let episode = Episode { spread: None, ..Results::Farm(client.clone(), finding).replay().await? }.named(name);
    let labels = [(Batch::REPLAY_LABEL.to_owned(), finding.to_string())].into();
    let batch =
        client.submit(&lockstep_api::random_name(), &Submission { labels, ..Submission::of(vec![episode]) }).await?;
    let mut verdicts = client.verdicts(&batch.id, true);
    let verdict = tokio::select! {
        verdict = verdicts.try_next() => verdict?,
        why = give_up => {
            client.cancel(&batch.id).await?;
            return Err(Exit::SERVICE.because(format!("{why}; `lockstep replay` of its folder collects that")));
        }
    };
    match verdict {
        Some(verdict) if verdict.report.outcome.is_failure() => Ok(verdict),
        Some(verdict) => Err(Exit::SERVICE.because(verdict.report.reason.unwrap_or_default())),
        None => Err(Exit::SERVICE.because("its replay gave no verdict")),
    }
}

/// Gives a finding the evidence of its replay, with what that shows and the notices of its collection.
pub async fn add(client: &Client, replay: &Verdict, folder: &ResultFolder, report: &mut Report) -> Result<()> {
    let download = Draft::new(folder.path())?;
    client.save_output(replay.cluster, download.path()).await?;
    let ((name, mut record), mut files) = (folder.record()?, listing::earlier(folder.path())?);
    if download.path().join(FOLDER).exists() {
        files.extend(listing::contents(download.path(), |_| true)?.into_iter().filter(|it| it.starts_with(FOLDER)));
        fs::rename(download.path().join(FOLDER), folder.path().join(FOLDER))?;
    }
    (record.clues, report.clues) = (replay.report.clues.clone(), replay.report.clues.clone());
    report.notices.clone_from(&replay.report.notices);
    folder.write_record(&name, record, files)?;
    folder.write_report(report)
}
