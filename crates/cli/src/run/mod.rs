//! Running episodes to their verdicts.

mod assertions;
mod bench;
mod capture;
mod collect;
mod destination;
mod earlier;
mod gaps;
mod junit;
mod kubectl;
mod links;
mod place;
mod progress;
mod replay;
mod save;
mod search;
mod suite;
mod summary;
mod ticker;
mod uploads;
mod whole_plans;
mod why;

pub use junit::write_error as write_junit_error;

use crate::{
    connection::Connection,
    exit::{Exit, Result},
    folder::{self, written},
    interrupt::Interrupt,
    load::{self, Input, Inputs, Overrides, toolchain},
    print::Printer,
};
use clap::{
    builder::{PossibleValuesParser, TypedValueParser},
    value_parser,
};
use collect::Collection;
use destination::Destination;
use futures_util::TryFutureExt;
use junit::{Cases, Junit};
use lockstep_api::{ErrorKind, KeepPasses, Submission};
use place::{Place, with_help};
use std::{num::NonZeroU32, path::PathBuf};

/// The most episodes that JUnit names before a farm has accepted them. There may be more than any farm takes.
const UNSENT_LISTED: usize = 100_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run episodes and write their results
    ///
    /// It uses the farm that --server names. Without one, it starts a temporary farm on this machine.
    Run(Run),
    /// Run your own test suite against an episode's cluster
    ///
    /// The command runs inside the cluster, in a copy of this folder, with your shell's toolchain. As in:
    /// lockstep test --each -- go test ./e2e/...
    Test(suite::Test),
    /// Look for failures with the faults that an episode's sweeps allow, and shrink each
    ///
    /// It exits with 1 if it found any, and with 3 if branches got no verdict, which could hide one. Each distinct failure
    /// gets a folder of results that `replay` runs again.
    Search(search::Search),
    /// Find the fewest and shortest faults with which a run still fails the same way
    Shrink(search::Shrink),
    /// Check a fix: inject a failure's faults into many runs of the old programs and of the new ones
    ///
    /// It prints both failure rates. It exits with 1 if the new programs still fail, and with 3 if it cannot tell:
    /// the old ones failed too seldom, or runs of the new ones got no verdict.
    Retry(search::Retry),
    /// Find the moments at which a failure became likely, by forking its run at earlier times
    Why(why::Why),
    /// Fetch the results of a batch or a search that was submitted with --detach, or of one episode
    Collect {
        /// A batch, or an episode's id
        #[arg(value_name = "BATCH|ID")]
        batch: String,
        /// Take the verdicts so far, and do not wait for the rest
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        results: Results,
        #[command(flatten)]
        farm: Connection,
    },
    /// Run an episode again, exactly, from its id or its folder of results
    ///
    /// It exits as the run did, or with 3 if the replay differed, and then says where. A process that crashes leaves a
    /// core file.
    Replay(replay::Replay),
    /// Run kubectl on a run's Kubernetes cluster, as it was at any moment
    ///
    /// It replays the run to that time, and runs kubectl in a copy that no verdict or planned fault can disturb.
    Kubectl(kubectl::Kubectl),
    /// Measure episodes per hour, including start-up and clean-up
    Bench(bench::Bench),
}

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    inputs: Inputs,
    #[command(flatten)]
    options: Options,
}

/// The flags that `run` and `test` share.
#[derive(clap::Args)]
struct Options {
    /// Run each episode this many times, into DIR/EPISODE-0, DIR/EPISODE-1 and so on
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    repeat: Option<u32>,
    /// Stop the batch once this many episodes have not passed
    #[arg(long, value_name = "N")]
    fail_fast: Option<NonZeroU32>,
    /// Run only the episodes that have no pass in the folder of results, each with the seed that it had
    ///
    /// It exits with 5 if all of those pass and some episodes were left out.
    #[arg(long)]
    only_failed: bool,
    // It gains a new random outcome of the boot's own races. Off, since each episode then pays for a boot, which is
    // most of a kubeadm episode. Turn it on to hunt a fault that comes before `fork_at`: journal/kept-trunks.md.
    /// Boot every episode, instead of sharing another episode's boot or starting from a cached base run
    #[arg(long)]
    fresh: bool,
    // Off, since a log can have millions of lines, and no verdict needs it. That cost was not measured. Turn it on to
    // audit the clocks: journal/warp-log.md.
    /// Keep each warp log, as warps.jsonl
    #[arg(long)]
    keep_warps: bool,
    // `output` stores a fourteenth as much of a passing kubeadm episode. It is not the default, since a pass can then
    // not be replayed. Use it for large batches on a farm: journal/result-routes.md.
    /// What the farm stores of an episode that passes: everything, its output without a recording, or only its report
    #[arg(long, value_name = "WHAT", default_value = "all", value_parser = keep_passes())]
    keep_passes: KeepPasses,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    results: Results,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Results")]
pub struct Results {
    /// Write each episode's results to a folder in here
    #[arg(long, short, value_name = "DIR", default_value = folder::OUT)]
    out: PathBuf,
    #[command(flatten)]
    junit: Junit,
    // It took `collect` of 40,000 small episodes from 13 s to 2.2 s. Off, since a pass then has no output or recording.
    // Turn it on for large batches: journal/first-release-figures.md.
    /// For episodes that pass, write only report.json
    #[arg(long)]
    brief: bool,
}

fn keep_passes() -> impl TypedValueParser<Value = KeepPasses> {
    PossibleValuesParser::new(["all", "output", "report"]).try_map(|word| serde_json::from_value(word.into()))
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Run(Run { inputs, options }) => {
                options
                    .results
                    .junit
                    .around(async |cases| options.run(&inputs.find(printer)?, printer, cases).await)
                    .await
            }
            Self::Test(test) => test.run(printer).await,
            Self::Search(search) => search.run(printer).await,
            Self::Shrink(shrink) => shrink.run(printer).await,
            Self::Retry(retry) => retry.run(printer).await,
            Self::Why(why) => why.run(printer).await,
            Self::Collect { batch, no_wait, results, farm } => {
                results.junit.around(async |cases| results.collect(&farm, &batch, !no_wait, printer, cases).await).await
            }
            Self::Kubectl(kubectl) => kubectl.run(printer).await,
            Self::Replay(replay) => replay.run(printer).await,
            Self::Bench(bench) => bench.run(printer).await,
        }
    }
}

impl Results {
    async fn collect(
        &self,
        farm: &Connection,
        id: &str,
        follow: bool,
        printer: Printer,
        cases: &mut Cases,
    ) -> Result<Exit> {
        let (client, interrupt) = (&farm.client()?, &mut Interrupt::catch()?);
        let destination = &Destination::at(self.out.clone());
        let batch = match (interrupt.or(client.batch(id).err_into()).await, id.parse()) {
            (Err(failure), Ok(cluster)) if failure.kind == Some(ErrorKind::NotFound) => {
                return interrupt.or(collect::one(client, cluster, destination, follow, printer, cases)).await;
            }
            (batch, _) => batch?,
        };
        let client = &client.outlasting_store();
        destination.prepare()?;
        if batch.search.is_some() {
            return search::Findings { client, id, destination, follow, cancels: false }
                .run(printer, cases, interrupt)
                .await;
        }
        let (numbered, brief) = (batch.numbered, self.brief);
        Collection {
            client,
            temporary: None,
            batch,
            destination,
            episodes: &[],
            numbered,
            follow,
            brief,
            cancels: false,
        }
        .run(printer, cases, interrupt)
        .await
    }
}

impl Options {
    async fn run(&self, files: &[Input], printer: Printer, cases: &mut Cases) -> Result<Exit> {
        let fresh = self.fresh || self.repeat.is_some();
        let own = [Some(&*self.results.out), self.results.junit.path.as_deref()];
        let overrides = self.overrides.keeping_fork(!fresh).writing_to(own.into_iter().flatten());
        let destination = &Destination::at(self.results.out.clone());
        let (repeat, numbered) = (self.repeat.unwrap_or(1), self.repeat.is_some());
        let episodes = files.iter().zip(load::load_all(files, &overrides, self.place.programs()).await?);
        let episodes = &mut episodes
            .map(|(file, episode)| destination.spare_file(&file.path, episode, numbered))
            .collect::<Result<Vec<_>>>()?;
        let await_all = |cases: &mut Cases, episodes: &[_]| {
            cases.await_only(collect::titles(episodes, repeat, numbered).map(|(_, title)| title).take(UNSENT_LISTED));
        };
        await_all(cases, episodes);
        if !self.place.detach {
            destination.prepare()?;
        }
        let interrupt = &mut Interrupt::catch()?;
        let (client, temporary) = &self.place.connect(episodes, interrupt).await?;
        let uploader = &written::left_out_by(client, own.into_iter().flatten());
        let listing = suite::Listing { client, uploader, temporary: temporary.as_ref(), destination, fresh };
        if let Some(exit) = listing.run(episodes, printer, cases, interrupt).await? {
            return Ok(exit);
        }
        await_all(cases, episodes);
        let earlier = earlier::Earlier::read(destination, episodes, repeat, numbered)?;
        let (only, left_out) = if self.only_failed { earlier.unpassed(cases)? } else { Default::default() };
        let mut submission = Submission {
            first: earlier.failed(),
            only,
            episodes: episodes.clone(),
            repeat,
            numbered: numbered && repeat == 1,
            fresh,
            keep_warps: self.keep_warps,
            keep_passes: self.keep_passes,
            fail_fast: self.fail_fast,
            ..Submission::default()
        };
        toolchain::compare_with_shell(&submission.episodes, printer);
        printer.left_out(&interrupt.or(uploader.upload(&mut submission.episodes).err_into()).await?);
        let batch = self.place.submit(client, submission, interrupt).await?;
        if temporary.is_none() {
            printer.link(&links::Links::new(client, &batch).batch);
        }
        if self.place.detach {
            return printer.value(&batch, || &batch.id).map(|()| Exit::PASSED);
        }
        let (id, brief, cancels) = (batch.id.clone(), self.results.brief, self.place.cancels());
        let temporary = temporary.as_ref();
        let client = if temporary.is_some() { client } else { &client.outlasting_store() };
        let collection =
            Collection { client, temporary, batch, destination, episodes, numbered, follow: true, brief, cancels };
        let collected = collection.run_without(left_out, printer, cases, interrupt).await;
        let explain = |failure| if cases.cancelled_by.is_some() { failure } else { with_help(failure, &id) };
        let Some(farm) = temporary else { return collected.map_err(explain) };
        if collected.is_ok() {
            // The verdicts stand, whatever cuts this short.
            let _ = interrupt.or(farm.await_saves().err_into()).await;
        }
        collected
    }
}
