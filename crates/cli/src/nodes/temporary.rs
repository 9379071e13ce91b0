//! A farm for the length of one command. Nobody else will make room on its disk.

use super::local::{Agents, Starting};
use lockstep_api::{ClusterId, Error, ErrorKind, Result, Space, link::LEAST_DISK_BYTES};
use lockstep_client::Client;
use lockstep_controller::{Config, DiskSharing, Objects};
use std::{net::Ipv4Addr, path::PathBuf, time::Duration};
use tempfile::TempDir;
use tokio::{sync::broadcast, task::JoinSet};
use tokio_util::task::TaskTracker;

const CHECK_GAP: Duration = Duration::from_secs(1);
/// Another program has this many checks in which to give back the room that it took.
const STUCK_CHECKS: u32 = 10;

/// It reads the client's local cache and root folders in place.
///
/// Dropping it blocks until none of its processes or files is left.
pub struct LocalFarm {
    client: Client,
    objects: Objects,
    /// The verdicts that are being saved, and whose room will then be free.
    saving: TaskTracker,
    _tasks: JoinSet<Result<()>>,
    // Declared before the folder, so that nothing writes in it while it is removed.
    _agents: Agents,
    folder: TempDir,
}

impl LocalFarm {
    /// It raises the alarm if it stands still for want of disk.
    pub async fn start(hosts: usize, alarm: broadcast::Sender<Error>) -> Result<Self> {
        let folder = folder()?;
        let token = lockstep_api::random_name();
        let (listener, url) = super::controller::listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let starting =
            Starting::agents(hosts, &url, &token, folder.path(), vec!["--temporary".into(), folder.path().into()])?;
        let client = Client::new(&url, &token)?.with_shelf(crate::connection::shelf()).sharing_files();
        let objects = Objects::beside_agents(&folder.path().join("objects"), DiskSharing::Temporary)?;
        let config = Config {
            objects: objects.clone(),
            token,
            url,
            retention: Duration::MAX,
            may_differ: Vec::new(),
            audit_share: 0.0,
            shares_files: true,
            version: &lockstep_agent::VERSION,
            has_own_hosts: true,
            memory_bytes: lockstep_agent::memory_bytes(),
            lasting: None,
            page: <_>::default(),
        };
        let (agents, mut tasks) = starting.serve(listener, config, &client).await?;
        let saving = TaskTracker::new();
        tasks.spawn(watch_disk(client.clone(), folder.path().to_owned(), saving.clone(), alarm));
        Ok(Self { client, objects, saving, _tasks: tasks, _agents: agents, folder })
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Waits until the base runs that its agents are saving are in the local cache.
    pub async fn await_saves(&self) -> Result<()> {
        let folders = std::fs::read_dir(&self.folder)?.flatten();
        let (done, waited) = tokio::sync::oneshot::channel::<()>();
        // The runtime would wait for a blocking task, even after an interrupt.
        std::thread::Builder::new().spawn(move || {
            folders.for_each(|data| lockstep_agent::node::await_saves(&data.path()));
            drop(done);
        })?;
        let _ = waited.await;
        Ok(())
    }

    /// Deletes the farm's copy of a verdict's results once they have been saved.
    pub async fn hand_over<T>(&self, cluster: ClusterId, is_of_branch: bool, save: impl Future<Output = T>) -> T {
        let _saving = self.saving.token();
        let saved = save.await;
        // They go with the farm at the latest.
        let _ = self.objects.forget_verdict(cluster, is_of_branch).await;
        saved
    }
}

/// A folder for a farm that is thrown away, which only its user can enter.
pub fn folder() -> Result<TempDir> {
    let folder = lockstep_packing::private::temporary_folder();
    let help = "set TMPDIR to a folder that you can write to";
    folder
        .map_err(|error| ErrorKind::Internal.because(format!("cannot start a temporary farm: {error}\n help: {help}")))
}

/// The clusters' readings, if a batch waits for something or none has been accepted.
async fn readings_while_waiting(client: &Client) -> Option<Vec<(ClusterId, u64)>> {
    let (batches, clusters) = tokio::try_join!(client.batches(), client.clusters()).ok()?;
    let waits = batches.iter().all(|batch| batch.waiting_for.is_some());
    waits.then(|| itertools::sorted(clusters.iter().map(|cluster| (cluster.id, cluster.clock_ns))).collect())
}

async fn watch_disk(
    client: Client,
    folder: PathBuf,
    saving: TaskTracker,
    alarm: broadcast::Sender<Error>,
) -> Result<()> {
    let (mut last, mut checks) = (None, 0);
    loop {
        tokio::time::sleep(CHECK_GAP).await;
        let is_full = Space::of(&folder).is_some_and(|space| space.free_bytes < LEAST_DISK_BYTES);
        let now = if is_full && saving.is_empty() { readings_while_waiting(&client).await } else { None };
        checks = if now.is_some() && now == last { checks + 1 } else { 0 };
        if checks == STUCK_CHECKS {
            let (folder, mib) = (folder.parent().unwrap_or(&folder).display(), LEAST_DISK_BYTES >> 20);
            let why = format!("the temporary farm cannot go on, since {folder} has under {mib} MiB of free space");
            let help = "free some, or set TMPDIR to a folder on a larger disk";
            let _ = alarm.send(ErrorKind::DiskFull.because(format!("{why}\n help: {help}")));
            checks = 0;
        }
        last = now;
    }
}
