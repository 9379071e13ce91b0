//! `lockstep search`, `shrink` and `retry`. The farm does the work, and these commands start it and fetch its findings.

mod earlier;
mod evidence;
mod findings;
mod progress;
mod symbols;

pub use findings::Findings;

use super::{
    destination::Destination,
    junit::{Cases, Junit},
    place::Place,
};
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use crate::{
    folder::ResultFolder,
    load::{self, Overrides},
};
use futures_util::TryFutureExt;
use itertools::Itertools;
use lockstep_api::{Goal, Outcome, Record, RetrySettings, SearchSettings, Submission, word};
use lockstep_episode::{Episode, Mount, units};
use lockstep_record::signs;
use std::{
    num::NonZeroU64,
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Search {
    /// An episode file or a Compose file. Its sweeps say which faults may be tried
    file: PathBuf,
    /// How much real time to search for. Shrinking the failures may take as long again
    #[arg(long = "for", value_name = "TIME", default_value = "10m", value_parser = units::parse_duration)]
    for_ns: u64,
    /// Stop looking once this many branches have started, if that is before --for is up
    #[arg(long, value_name = "N")]
    branches: Option<NonZeroU64>,
    /// Stop at the first failure, once it is shrunk
    #[arg(long)]
    first: bool,
    /// Write each distinct failure's results to a folder in here
    #[arg(long, short, value_name = "DIR", default_value = "out")]
    out: PathBuf,
    #[command(flatten)]
    shared: Shared,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(clap::Args)]
pub struct Shrink {
    /// The folder of results of a run that failed
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The most real time to take. It then writes the smallest failure so far, and exits with 3
    #[arg(long = "for", value_name = "TIME", default_value = "1h", value_parser = units::parse_duration)]
    for_ns: u64,
    /// Write the new results to a folder in here
    #[arg(long, short, value_name = "DIR", default_value = "shrunk")]
    out: PathBuf,
    #[command(flatten)]
    shared: Shared,
}

#[derive(clap::Args)]
pub struct Retry {
    /// The folder of results of a run that failed
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// An episode file with the same members, and the fixed programs
    file: PathBuf,
    /// How many times to run the old programs, and how many times the new ones [default: 30, or up to 300 if the answer
    /// is unclear; runs that cannot change the answer are skipped]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    runs: Option<u32>,
    /// The most real time to take
    #[arg(long = "for", value_name = "TIME", default_value = "1h", value_parser = units::parse_duration)]
    for_ns: u64,
    /// Write the new programs' failures to folders in here
    #[arg(long, short, value_name = "DIR", default_value = "retried")]
    out: PathBuf,
    #[command(flatten)]
    shared: Shared,
    #[command(flatten)]
    overrides: Overrides,
}

/// The flags that these commands share.
#[derive(clap::Args)]
struct Shared {
    /// Replay each run from its boot, instead of starting from a cached base run
    #[arg(long)]
    fresh: bool,
    #[command(flatten)]
    junit: Junit,
    #[command(flatten)]
    place: Place,
}

impl Search {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let Self { file, for_ns, branches, first, out, shared, overrides } = self;
        let overrides = overrides.writing_to(shared.own_paths(&out).iter().map(PathBuf::as_path));
        let plan = async |_: &Destination| {
            let mut episode = load::load_all(&[file.into()], &overrides, shared.place.programs()).await?.remove(0);
            episode.branches.retain(|_| episode.sweeps.is_empty());
            if lockstep_suite::forks::are_wanted(&episode) {
                printer.notice(
                    "a search ignores `each`: every branch runs the whole suite, so its faults may miss the later tests. \
                     `lockstep run` with a [[sweep]] gives each test its own faults",
                );
            }
            let search = SearchSettings { goal: if first { Goal::First } else { Goal::All }, for_ns, branches };
            Ok(Plan { episodes: vec![episode], results: None, search, retry: None })
        };
        shared.run(plan, out, printer).await
    }
}

impl Shrink {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let plan = async |destination: &Destination| {
            let (folder, record) = failed_run(&self.folder)?;
            let mut episode = Episode { spread: None, ..folder.replay()? };
            episode.follow.take_if(|_| record.not_replayable.is_some());
            let retry = Some(settings(&folder, record, None)?);
            let episodes = vec![destination.spare(folder.path(), episode, "shrunk")?];
            let search = SearchSettings::new(Goal::Shrink, self.for_ns);
            Ok(Plan { episodes, results: Some(folder), search, retry })
        };
        self.shared.run(plan, self.out, printer).await
    }
}

impl Retry {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let Self { folder, file, runs, for_ns, out, shared, overrides } = self;
        let overrides = overrides.writing_to(shared.own_paths(&out).iter().map(PathBuf::as_path));
        let plan = async |_: &Destination| {
            let (folder, record) = failed_run(&folder)?;
            let retry = Some(settings(&folder, record, runs)?);
            let old = folder.replay()?;
            let old = Episode { spread: None, follow: None, ..old.clone() }.named(&old.name);
            let new = load::load_all(&[file.into()], &overrides, shared.place.programs()).await?.remove(0);
            let mut episodes = vec![old, new];
            if let Some(test) = lockstep_suite::forks::test_of(folder.path()) {
                episodes.iter_mut().for_each(|episode| lockstep_suite::forks::pin(episode, &test));
            }
            let search = SearchSettings::new(Goal::Retry, for_ns);
            Ok(Plan { episodes, results: Some(folder), search, retry })
        };
        shared.run(plan, out, printer).await
    }
}

/// What one of these commands submits.
struct Plan {
    episodes: Vec<Episode>,
    /// The folder that the first episode came from, if it has run before.
    results: Option<ResultFolder>,
    search: SearchSettings,
    retry: Option<RetrySettings>,
}

/// The feedback signals are read anew: a run notes too few lines, and an earlier version read them by other rules.
fn settings(folder: &ResultFolder, mut record: Record, runs: Option<u32>) -> Result<RetrySettings> {
    signs::read_all(folder.path(), &mut record, signs::Focus::Faults).map_err(Failure::bad_path(folder.path()))?;
    Ok(RetrySettings { record, failure: folder.found_failure(), runs, plan: folder.plan()? })
}

/// The results of one run that failed.
fn failed_run(path: &Path) -> Result<(ResultFolder, Record)> {
    let several = |_| Failure::bad_path(path)("it holds several episodes' results; name one of them");
    let [folder] = ResultFolder::find(path)?.try_into().map_err(several)?;
    let (_, record) = folder.record()?;
    match record.outcome.filter(|outcome| !matches!(outcome, Outcome::Fail | Outcome::Timeout)) {
        Some(outcome) => {
            Err(Failure::bad_path(folder.path())(format!("its outcome is {}, which is not a failure", word(outcome))))
        }
        None => Ok((folder, record)),
    }
}

/// A search shows no branch's reason for missing a fault, and this one may hold for every power loss that it draws.
fn name_shared_mounts(episode: &Episode, printer: Printer) {
    for member in episode.members.iter().unique_by(|member| &member.table) {
        let is_shared = |mount: &&Mount| mount.volume.as_ref().is_some_and(|it| !episode.sharers(it).is_empty());
        let owed = member.mounts().iter().filter(|mount| !mount.spared).filter(is_shared);
        let (name, paths) = (&member.table, owed.map(|mount| &mount.path).join(" and "));
        if !paths.is_empty() {
            printer.notice(format_args!(
                "{name} shares {paths}, where power losses, wipes and disk faults do not act, so branches may miss them. \
                 List mounts of logs or configuration in `service.{name}.spared` of an episode file"
            ));
        }
    }
}

impl Shared {
    /// The files and the folder that it writes.
    fn own_paths(&self, out: &Path) -> Vec<PathBuf> {
        findings::FILES
            .map(|name| out.join(name))
            .into_iter()
            .chain([out.to_owned()])
            .chain(self.junit.path.clone())
            .collect()
    }

    async fn run(
        &self,
        plan: impl AsyncFnOnce(&Destination) -> Result<Plan>,
        out: PathBuf,
        printer: Printer,
    ) -> Result<Exit> {
        let destination = &Destination::at(out);
        self.junit
            .around(async |cases| self.carry_out(plan(destination).await?, destination, printer, cases).await)
            .await
    }

    async fn carry_out(
        &self,
        plan: Plan,
        destination: &Destination,
        printer: Printer,
        cases: &mut Cases,
    ) -> Result<Exit> {
        let Plan { mut episodes, results, search, retry } = plan;
        if !self.place.detach {
            destination.prepare()?;
        }
        let interrupt = &mut Interrupt::catch()?;
        let (client, temporary) = &self.place.connect(&episodes, interrupt).await?;
        if let Some(folder) = results {
            interrupt.or(client.upload_replay(folder.path(), &mut episodes[0]).err_into()).await?;
        }
        crate::load::toolchain::compare_with_shell(&episodes, printer);
        if matches!(search.goal, Goal::All | Goal::First) {
            episodes.iter().for_each(|episode| name_shared_mounts(episode, printer));
        }
        let own = self.own_paths(&destination.out);
        let uploader = crate::folder::written::left_out_by(client, own.iter().map(PathBuf::as_path));
        printer.left_out(&interrupt.or(uploader.upload(&mut episodes).err_into()).await?);
        let submission = Submission { fresh: self.fresh, search: Some(search), retry, ..Submission::of(episodes) };
        let batch = self.place.submit(client, submission, interrupt).await?;
        if temporary.is_none() {
            printer.link(&super::links::Links::new(client, &batch).batch);
        }
        if self.place.detach {
            cases.await_only([batch.id.clone()]);
            return printer.value(&batch, || &batch.id).map(|()| Exit::PASSED);
        }
        Findings { client, id: &batch.id, destination, follow: true, cancels: self.place.cancels() }
            .run(printer, cases, interrupt)
            .await
    }
}
