//! `lockstep why`.

use super::{
    place::{submit, temporary_farm},
    ticker::Ticker,
};
use crate::{
    connection::Connection,
    exit::{Exit, Failure, Result},
    inspect::{Results, moments},
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::{TryFutureExt, TryStreamExt};
use lockstep_api::{Cause, ErrorKind, FailureKind, KeepPasses, Outcome, Submission, Verdict, word};
use lockstep_client::Client;
use lockstep_episode::{Episode, units};
use lockstep_search::{
    failure::{alike, is_muted_by},
    summary::time_left,
    why::Inquiry,
};
use std::{
    path::PathBuf,
    pin::pin,
    time::{Duration, Instant},
};

#[derive(clap::Args)]
pub struct Why {
    /// A failed episode's id, or its folder of results
    #[arg(value_name = "ID|DIR")]
    source: PathBuf,
    /// The most real time to take. It then prints what the forks so far show [default: no limit]
    #[arg(long = "for", value_name = "TIME", value_parser = units::parse_duration)]
    for_ns: Option<u64>,
    /// The most clusters at once [default: as many as the hosts can carry]
    #[arg(long, short, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    jobs: Option<u32>,
    #[command(flatten)]
    farm: Connection,
}

/// How far the forks have come.
struct Progress {
    ticker: Ticker,
    began: Instant,
    ended: u32,
    /// An estimate.
    left: u32,
}

impl Progress {
    fn show(&mut self) {
        let (Self { ended, left, .. }, took_s) = (&self, self.began.elapsed().as_secs_f64());
        let estimate = (*ended > 0).then(|| format!("; {}", time_left(took_s * f64::from(*left) / f64::from(*ended))));
        let message = format!("{ended} of about {} forks{}", ended + left, estimate.unwrap_or_default());
        self.ticker.show(took_s, message);
    }
}

impl Why {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let (run, interrupt) = (Results::find_one(&self.source, &self.farm)?, &mut Interrupt::catch()?);
        let refuse = |why: String| Err(Failure::bad_path(&self.source)(why));
        let Some(report) = interrupt.or(run.final_report()).await? else { return refuse("it has no verdict".into()) };
        if !matches!(report.outcome, Outcome::Fail | Outcome::Timeout) {
            return refuse(format!("its outcome is {}, which is not a failure", word(report.outcome)));
        } else if let Some(why) = &report.not_replayable {
            return refuse(format!("it cannot be replayed: {why}"));
        }
        let found = interrupt.or(found_failure(&run)).await?;
        let mut replay = Episode { spread: None, ..interrupt.or(run.replay()).await? };
        // Nobody looks at the forks' results.
        replay.members.iter_mut().for_each(|member| member.on_failure.clear());
        let unmuted = report.failures.iter().find(|it| !replay.mute.iter().any(|pattern| is_muted_by(it, pattern)));
        let Some(failure) = found.as_ref().or(unmuted).or(report.failures.first()) else {
            return refuse("an earlier version recorded it".into());
        };
        let temporary = if self.farm.is_given() { None } else { Some(temporary_farm(None, &[], interrupt).await?) };
        let client = &temporary.as_ref().map_or_else(|| self.farm.client(), |farm| Ok(farm.client().clone()))?;
        interrupt.or(super::replay::upload(client, &run, &mut replay).err_into()).await?;

        let (_, record) = interrupt.or(run.record()).await?;
        let mut inquiry = Inquiry::new(replay.clone(), record.clock_ns);
        let mut progress = Progress { ticker: Ticker::new(printer), began: Instant::now(), ended: 0, left: 0 };
        let mut stop = None;
        while stop.is_none()
            && let tries @ [_, ..] = &inquiry.next_round()[..]
        {
            progress.left = tries.len() as u32 + inquiry.later_tries();
            let mut failed_alike = vec![None; tries.len()];
            let hear = |Verdict { episode, report, .. }: Verdict| {
                failed_alike[episode as usize] = Some(report.failures.iter().any(|its| alike(&replay, its, failure)));
            };
            let episodes = tries.iter().map(|tried| inquiry.episode(*tried)).collect();
            stop = match self.run_round(client, episodes, &mut progress, hear, interrupt).await {
                Ok(true) => None,
                Ok(false) => Some(Exit::SERVICE.because("time was up before all forks had ended; raise --for")),
                Err(failure) if failure.exit == Exit::INTERRUPTED => Some(failure),
                Err(failure) => return Err(failure),
            };
            inquiry.hear_round(tries, &failed_alike);
        }
        drop(progress);
        interrupt
            .or(moments::print(printer, &run, &report, &record, failure, inquiry.answers(), stop.is_none()))
            .await?;
        stop.map_or(Ok(Exit::PASSED), Err)
    }

    /// Says whether all ended in time.
    async fn run_round(
        &self,
        client: &Client,
        episodes: Vec<Episode>,
        progress: &mut Progress,
        mut hear: impl FnMut(Verdict),
        interrupt: &mut Interrupt,
    ) -> Result<bool> {
        let last = progress.ended + episodes.len() as u32;
        let submission = Submission { jobs: self.jobs, keep_passes: KeepPasses::Report, ..Submission::of(episodes) };
        let id = submit(client, None, &submission, interrupt).await?.id;
        let follow = async {
            let mut judged = pin!(client.verdicts(&id, true).err_into().and_then(|verdict| judged(client, verdict)));
            while progress.ended < last {
                if self.for_ns.is_some_and(|for_ns| progress.began.elapsed() >= Duration::from_nanos(for_ns)) {
                    return Ok(false);
                }
                if let Ok(verdict) = tokio::time::timeout(Ticker::GAP, judged.try_next()).await {
                    hear(verdict?.ok_or_else(|| Exit::SERVICE.because(format!("batch {id} was cancelled")))?);
                    (progress.ended, progress.left) = (progress.ended + 1, progress.left - 1);
                }
                progress.show();
            }
            Ok(true)
        };
        let has_ended = interrupt.or(follow).await;
        interrupt.or(async { Ok(client.remove_batch(&id).await.ok()) }).await?;
        has_ended
    }
}

/// The failure that a run is a search's finding of, if it is one.
async fn found_failure(run: &Results) -> Result<Option<FailureKind>> {
    let (client, id) = match run {
        Results::Folder(folder) => return Ok(folder.found_failure()),
        Results::Farm(client, id) => (client, *id),
    };
    let Some(batch) = client.status(id).await?.batch else { return Ok(None) };
    match client.search(&batch).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        status => Ok(status?.findings.into_iter().find(|it| it.cluster == id).map(|it| it.failure)),
    }
}

/// Refuses a fork whose checks were not made, since it may be one that fails. Others are incomplete only for want of a fault.
async fn judged(client: &Client, verdict: Verdict) -> Result<Verdict> {
    let report = &verdict.report;
    let is_unchecked = report.outcome == Outcome::Incomplete && {
        let (_, record) = Results::Farm(client.clone(), verdict.cluster).record().await?;
        !matches!(record.cause(), Some(Cause::Early | Cause::MissedFault))
    };
    if report.differed || is_unchecked || report.outcome == Outcome::ClusterFailed {
        let exit = if report.bad_input { Exit::BAD_INPUT } else { Exit::SERVICE };
        return Err(exit.because(format!("a fork got no verdict: {}", report.reason.as_deref().unwrap_or_default())));
    }
    Ok(verdict)
}
