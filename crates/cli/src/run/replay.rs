//! Running episodes again, exactly.

use super::{
    collect::Collection,
    destination::Destination,
    junit::Cases,
    place::{submit, temporary_farm},
};
use crate::load::Tracing;
use crate::{
    cluster::Ownership,
    cluster::{check_reached, show},
    connection::Connection,
    exit::{Exit, Failure, Result},
    inspect::Results,
    interrupt::Interrupt,
    nodes::LocalFarm,
    print::Printer,
};
use clap::value_parser;
use futures_util::TryFutureExt;
use futures_util::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use lockstep_api::{StartRequest, Submission};
use lockstep_client::Client;
use lockstep_episode::{Episode, units};
use std::{collections::HashSet, path::PathBuf};

const UPLOADS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Replay {
    /// An episode's id, a folder of results, or a folder of such folders
    #[arg(value_name = "ID|DIR")]
    source: PathBuf,
    /// Write the new results to a folder in here
    #[arg(long, short, value_name = "DIR", default_value = "replays")]
    out: PathBuf,
    /// Leave the cluster paused on a farm at this cluster time, and print its id
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration, conflicts_with = "out")]
    until: Option<u64>,
    /// With --until, start from the boot, and not from a snapshot that an earlier replay has left
    #[arg(long, requires = "until")]
    fresh: bool,
    /// Place the members on exactly this many hosts
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    spread: Option<u16>,
    /// How many agents the temporary farm has [default: as many as --spread]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    hosts: Option<u16>,
    #[command(flatten)]
    ownership: Ownership,
    #[command(flatten)]
    tracing: Tracing,
    #[command(flatten)]
    farm: Connection,
}

/// A farm has all that its own runs need.
pub async fn upload(client: &Client, run: &Results, episode: &mut Episode) -> lockstep_api::Result<()> {
    let Results::Folder(folder) = run else { return Ok(()) };
    client.upload_replay(folder.path(), episode).await
}

impl Replay {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let runs = Results::find(&self.source, &self.farm)?;
        let (destination, mut taken) = (&Destination::at(self.out.clone()), HashSet::new());
        let (mut episodes, mut interrupt) = (Vec::new(), Interrupt::catch()?);
        for run in &runs {
            episodes.push(interrupt.or(self.load(run, destination, &mut taken)).await?);
        }
        if let Some(until_ns) = self.until {
            return interrupt.or(self.start(&runs, episodes, until_ns, printer)).await;
        }
        if self.farm.is_given() {
            return self.replay(None, &runs, episodes, destination, printer, &mut interrupt).await;
        }
        let farm = temporary_farm(self.hosts.or(self.spread), &episodes, &mut interrupt).await?;
        self.replay(Some(&farm), &runs, episodes, destination, printer, &mut interrupt).await
    }

    async fn load(&self, run: &Results, destination: &Destination, taken: &mut HashSet<String>) -> Result<Episode> {
        let mut episode = run.replay().await?;
        if let Results::Folder(folder) = run {
            episode = destination.spare(folder.path(), episode, "replay")?;
        }
        episode.spread = self.spread;
        // Copies of one folder, or results of separate runs, may have one name.
        let mut names = std::iter::once(episode.name.clone()).chain((2..).map(|nth| format!("{}.{nth}", episode.name)));
        let name = names.find(|name| taken.insert(name.clone())).expect("the names never end");
        let mut episode = episode.named(&name);
        let path = if let Results::Folder(folder) = run { folder.path() } else { &self.source };
        self.tracing.apply(&mut episode).map_err(Failure::bad_path(path))?;
        Ok(episode)
    }

    async fn replay(
        &self,
        temporary: Option<&LocalFarm>,
        runs: &[Results],
        mut episodes: Vec<Episode>,
        destination: &Destination,
        printer: Printer,
        interrupt: &mut Interrupt,
    ) -> Result<Exit> {
        let client = &temporary.map_or_else(|| self.farm.client(), |farm| Ok(farm.client().clone()))?;
        destination.prepare()?;
        let mut uploads = runs.iter().zip(&mut episodes).map(|(run, episode)| upload(client, run, episode));
        let upload = async {
            // Folders mostly share their files, so the first goes alone and the rest find those there.
            OptionFuture::from(uploads.next()).await.transpose()?;
            stream::iter(uploads).buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>().await
        };
        interrupt.or(upload.err_into()).await?;
        let label = (
            lockstep_api::Batch::REPLAY_LABEL.to_owned(),
            self.source.file_name().unwrap_or_default().display().to_string(),
        );
        let submission = Submission { labels: [label].into(), ..Submission::of(episodes) };
        let (batch, episodes) = (submit(client, None, &submission, interrupt).await?, &submission.episodes);
        Collection {
            client,
            temporary,
            batch,
            destination,
            episodes,
            numbered: false,
            follow: true,
            brief: false,
            cancels: true,
        }
        .run(printer, &mut Cases::default(), interrupt)
        .await
    }

    async fn start(&self, runs: &[Results], episodes: Vec<Episode>, until_ns: u64, printer: Printer) -> Result<Exit> {
        let several = |_| Failure::bad_path(&self.source)("it holds several episodes' results, and --until takes one");
        let ([mut episode], client) = (episodes.try_into().map_err(several)?, self.farm.client()?);
        upload(&client, &runs[0], &mut episode).await?;
        let cluster = client
            .start(&StartRequest {
                episode,
                snapshots: Vec::new(),
                until_ns: Some(until_ns),
                owner: self.ownership.owner.clone(),
                fresh: self.fresh,
            })
            .await?;
        printer.value(&cluster, || cluster.id)?;
        if let Some(words) = show::unchecked(&cluster) {
            printer.notice(format_args!("the replay is {words}. A later difference would show only if it went on"));
        }
        check_reached(&cluster, Some(until_ns)).map(|()| Exit::PASSED)
    }
}
