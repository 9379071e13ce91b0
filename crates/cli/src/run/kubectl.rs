//! `lockstep kubectl`: asking a run's Kubernetes cluster, as it was at one moment.

use super::{
    place::{keep_renewing, temporary_farm},
    replay::upload,
};
use crate::{
    cluster::{check_reached, run_in_member},
    connection::Connection,
    exit::{Exit, Failure, Result},
    inspect::Results,
    interrupt::Interrupt,
    print::{Printer, nanoseconds},
};
use lockstep_api::{Cluster, MemberState, StartRequest};
use lockstep_client::Client;
use lockstep_episode::{Episode, units};
use std::path::PathBuf;

/// Each has `kubectl` and the administrator's credentials.
const TABLES: [&str; 2] = ["control_planes", "workers"];

#[derive(clap::Args)]
pub struct Kubectl {
    /// An episode's id, or its folder of results
    #[arg(value_name = "ID|DIR")]
    source: PathBuf,
    /// The cluster time to ask at [default: the end of the run]
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
    at: Option<u64>,
    /// The arguments of kubectl. Its input, output and exit code are passed on
    #[arg(required = true, last = true)]
    arguments: Vec<String>,
    #[command(flatten)]
    farm: Connection,
}

/// The replay that goes its own way at this time, with nothing to come that could disturb or end it.
fn left_at(replay: Episode, at_ns: u64) -> Episode {
    let mut episode = Episode { spread: None, ..replay.without_end() };
    episode.follow.iter_mut().for_each(|follow| follow.until_ns = Some(at_ns));
    episode.faults.retain(|fault| fault.at_ns <= at_ns);
    episode.as_branch.retain(|fork| fork.at_ns <= at_ns);
    episode
}

/// Whether its command, which only flags and their values come before, is `cp`.
fn copies_files(arguments: &[String]) -> bool {
    let is_value = |nth: usize| nth > 0 && arguments[nth - 1].starts_with('-') && !arguments[nth - 1].contains('=');
    let mut words = arguments.iter().enumerate();
    words.find(|(nth, word)| !word.starts_with('-') && !is_value(*nth)).is_some_and(|(_, word)| word == "cp")
}

impl Kubectl {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        if copies_files(&self.arguments) {
            let help = "use `exec POD -- cat FILE`, and redirect its output";
            return Err(Exit::BAD_INPUT
                .because(format!("kubectl runs on a node, so `cp` cannot reach your files\n help: {help}")));
        }
        let (run, mut interrupt) = (Results::find_one(&self.source, &self.farm)?, Interrupt::catch()?);
        let mut episode = interrupt.or(self.episode(&run)).await?;
        let temporary = match self.farm.is_given() {
            true => None,
            false => Some(temporary_farm(None, &[], &mut interrupt).await?),
        };
        let client = &temporary.as_ref().map_or_else(|| self.farm.client(), |farm| Ok(farm.client().clone()))?;
        let start = async {
            upload(client, &run, &mut episode).await?;
            let until_ns = episode.follow.as_ref().and_then(|follow| follow.until_ns);
            // The farm removes the cluster if this command goes without doing so.
            let owner = Some(keep_renewing(client, lockstep_api::random_name())?);
            printer.waiting(format_args!("replaying to {}", nanoseconds(until_ns.unwrap_or(0))));
            let request =
                StartRequest { episode: episode.clone(), snapshots: Vec::new(), until_ns, owner, fresh: false };
            let cluster = client.start(&request).await?;
            check_reached(&cluster, until_ns).map(|()| cluster)
        };
        let cluster = interrupt.or(start).await?;
        let asked = interrupt.or(self.ask(client, &episode, &cluster, printer)).await;
        let _ = interrupt.or(async { Ok(client.remove(cluster.id).await?) }).await;
        asked
    }

    async fn episode(&self, run: &Results) -> Result<Episode> {
        let (replay, end_ns) = (run.replay().await?, run.record().await?.1.clock_ns);
        let at_ns = self.at.unwrap_or(end_ns);
        if !replay.members.iter().any(|member| member.table == TABLES[0]) {
            return Err(Failure::bad_path(&self.source)("its episode has no [kubernetes] table"));
        } else if at_ns > end_ns {
            return Err(Failure::bad_path(&self.source)(format!("it ended at {}", units::format_duration(end_ns))));
        }
        Ok(left_at(replay, at_ns))
    }

    async fn ask(&self, client: &Client, episode: &Episode, cluster: &Cluster, printer: Printer) -> Result<Exit> {
        let nodes = TABLES.iter().flat_map(|table| episode.members.iter().filter(move |member| member.table == *table));
        let is_up = |name: &&String| cluster.members.get(*name).is_some_and(|it| it.state == MemberState::Running);
        let node = nodes.map(|node| &node.name).find(is_up);
        let node =
            node.ok_or_else(|| Exit::BAD_INPUT.because("no node is running at that time; choose another with --at"))?;
        let command = Vec::from_iter(["kubectl".to_owned()].into_iter().chain(self.arguments.iter().cloned()));
        run_in_member(client, cluster.id, node, &command, printer).await
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_the_command_cp_copies_files() {
        let copies = |line: &str| super::copies_files(&Vec::from_iter(line.split(' ').map(str::to_owned)));
        assert_eq!(
            ["cp a:b c", "-n x --v=2 cp a:b c", "get node cp", "-n cp get pods"].map(copies),
            [true, true, false, false]
        );
    }
}
