//! `lockstep why`.

use super::place::{submit, temporary_farm};
use crate::{
    connection::Connection,
    exit::{Exit, Failure, Result},
    inspect::{Results, moments},
    interrupt::Interrupt,
    print::{Printer, counted},
};
use futures_util::{TryFutureExt, TryStreamExt};
use lockstep_api::{Cause, ErrorKind, FailureKind, KeepPasses, Outcome, Submission, Verdict, word};
use lockstep_client::Client;
use lockstep_episode::Episode;
use lockstep_search::{
    failure::{alike, is_muted_by},
    why::Inquiry,
};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Why {
    /// A failed episode's id, or its folder of results
    #[arg(value_name = "ID|DIR")]
    source: PathBuf,
    /// The most clusters at once [default: as many as the hosts can carry]
    #[arg(long, short, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    jobs: Option<u32>,
    #[command(flatten)]
    farm: Connection,
}

impl Why {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let (run, interrupt) = (Results::find_one(&self.source, &self.farm)?, &mut Interrupt::catch()?);
        let refuse = |why: String| Err(Failure::bad_path(&self.source)(why));
        let Some(report) = interrupt.or(run.final_report()).await? else { return refuse("it has no verdict".into()) };
        if !matches!(report.outcome, Outcome::Fail | Outcome::Timeout) {
            return refuse(format!("its outcome is {}, which is no failure", word(report.outcome)));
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
        while let tries @ [_, ..] = &inquiry.next_round()[..] {
            printer.waiting(format_args!("running {}", counted(tries.len() as u64, "fork")));
            let episodes = tries.iter().map(|tried| inquiry.episode(*tried)).collect();
            for Verdict { episode, report, .. } in self.run_round(client, episodes, interrupt).await? {
                inquiry.hear(tries[episode as usize], report.failures.iter().any(|its| alike(&replay, its, failure)));
            }
        }
        interrupt.or(moments::print(printer, &run, &report, &record, failure, inquiry.answers())).await?;
        Ok(Exit::PASSED)
    }

    async fn run_round(
        &self,
        client: &Client,
        episodes: Vec<Episode>,
        interrupt: &mut Interrupt,
    ) -> Result<Vec<Verdict>> {
        let count = episodes.len();
        let submission = Submission { jobs: self.jobs, keep_passes: KeepPasses::Report, ..Submission::of(episodes) };
        let id = submit(client, None, &submission, interrupt).await?.id;
        let judged = client.verdicts(&id, true).err_into().and_then(|verdict| judged(client, verdict));
        let verdicts = interrupt.or(judged.try_collect::<Vec<_>>()).await;
        interrupt.or(async { Ok(client.remove_batch(&id).await.ok()) }).await?;
        Some(verdicts?)
            .filter(|all| all.len() == count)
            .ok_or_else(|| Exit::SERVICE.because(format!("batch {id} was cancelled")))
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
