//! `lockstep test`, and the listing that comes before a fork for each test.

use super::{Options, collect::Collection, destination::Destination, junit::Cases, place};
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    nodes::LocalFarm,
    print::Printer,
};
use futures_util::{TryFutureExt, TryStreamExt};
use lockstep_api::{KeepPasses, Outcome, Submission, Verdict};
use lockstep_client::Client;
use lockstep_episode::Episode;
use lockstep_suite::forks;
use std::path::PathBuf;

const USUAL_FILES: [&str; 5] =
    ["episode.toml", "compose.yaml", "compose.yml", "docker-compose.yaml", "docker-compose.yml"];

#[derive(clap::Args)]
pub struct Test {
    /// An episode file or a Compose file [default: episode.toml, or else this folder's Compose file]
    episode: Option<PathBuf>,
    /// The suite's command, instead of the command in the file's [test] table
    #[arg(last = true)]
    command: Vec<String>,
    /// Run each test in its own fork of the cluster
    #[arg(long)]
    each: bool,
    #[command(flatten)]
    options: Options,
}

impl Test {
    pub async fn run(mut self, printer: Printer) -> Result<Exit> {
        self.options.overrides.give_test(self.command, self.each)?;
        let run = async |cases: &mut Cases| {
            let usual = || USUAL_FILES.iter().map(PathBuf::from).find(|path| path.exists());
            let help = "name one, or write one with `lockstep init`";
            let lacking =
                || Exit::BAD_INPUT.because(format!("this folder has no episode.toml or Compose file\n help: {help}"));
            let file = self.episode.or_else(usual).ok_or_else(lacking)?;
            self.options.run(&[file.into()], printer, cases).await
        };
        self.options.results.junit.around(run).await
    }
}

pub struct Listing<'a> {
    pub client: &'a Client,
    pub uploader: &'a Client,
    pub temporary: Option<&'a LocalFarm>,
    pub destination: &'a Destination,
    pub fresh: bool,
}

impl Listing<'_> {
    /// Gives branches to the episodes that want a fork for each test. If a listing does not pass, it reports that, and gives the exit code.
    pub async fn run(
        self,
        episodes: &mut [Episode],
        printer: Printer,
        cases: &mut Cases,
        interrupt: &mut Interrupt,
    ) -> Result<Option<Exit>> {
        let Self { client, uploader, temporary, destination, fresh } = self;
        let mut suites = Vec::from_iter(episodes.iter_mut().filter(|episode| forks::are_wanted(episode)));
        if suites.is_empty() {
            return Ok(None);
        }
        printer.waiting("listing the tests");
        let episodes = &Vec::from_iter(suites.iter().map(|episode| forks::listing(episode)));
        let mut submission = Submission { fresh, keep_passes: KeepPasses::All, ..Submission::of(episodes.clone()) };
        interrupt.or(uploader.upload(&mut submission.episodes).err_into()).await?;
        let batch = place::submit(client, None, &submission, interrupt).await?;
        let verdicts: Vec<Verdict> = match interrupt.or(client.verdicts(&batch.id, true).try_collect().err_into()).await
        {
            Err(failure) if failure.exit == Exit::INTERRUPTED => {
                return interrupt.or(async { Ok(client.cancel(&batch.id).await.ok()) }).await.and(Err(failure));
            }
            verdicts => verdicts?,
        };
        if verdicts.len() < suites.len() || verdicts.iter().any(|verdict| verdict.report.outcome != Outcome::Pass) {
            let (numbered, follow, brief, cancels) = (false, true, true, true);
            let collection =
                Collection { client, temporary, batch, destination, episodes, numbered, follow, brief, cancels };
            let exit = collection.run(printer, cases, interrupt).await?;
            return Ok(Some(if exit == Exit::PASSED { Exit::SERVICE } else { exit }));
        }
        for Verdict { episode, cluster, .. } in verdicts {
            let (folder, suite) = (lockstep_packing::private::temporary_folder()?, &mut *suites[episode as usize]);
            interrupt.or(client.save_output(cluster, folder.path()).err_into()).await?;
            let name = PathBuf::from(&suite.name);
            forks::add(suite, folder.path(), &crate::caches::folder("suites")).map_err(Failure::bad_path(&name))?;
        }
        Ok(None)
    }
}
