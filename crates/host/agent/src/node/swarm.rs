//! Fetching from other agents: a large upload or a stored base run, as [`lockstep_api::swarm`] has it, or the snapshot
//! of a shard that moves.

use crate::peer::Network;
use futures_util::{FutureExt, TryStreamExt, future::try_join_all};
use lockstep_api::{
    Result,
    link::Agent,
    swarm::{self, OFFER_LIFE, Progress, Spool, Transfer},
};
use lockstep_client::Client;
use lockstep_packing::upload;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::task::spawn_blocking;

/// How many chunks of one upload are fetched at once.
const LANES: usize = 3;
/// After this many failures in a row it is this agent that cannot reach others, as behind a firewall.
const MAX_FAILURES: usize = 6;
const RETRY_GAP: Duration = Duration::from_secs(600);

pub struct Swarm {
    client: Client,
    network: Network,
    /// With no id.
    own: Spool,
    /// When peers have failed it, since the last that did not.
    failures: Mutex<Vec<Instant>>,
}

/// An upload that is arriving.
struct Arriving<'a> {
    digest: &'a str,
    file: Arc<File>,
    spool: Spool,
    bytes: u64,
    chunks: Vec<Range<u64>>,
    has: Mutex<BTreeSet<usize>>,
    is_only_with_peers: bool,
}

impl Arriving<'_> {
    fn progress(&self, failed: Option<Spool>) -> Progress {
        let Self { spool, bytes, is_only_with_peers, .. } = *self;
        Progress { spool, bytes, has: self.has.lock().iter().copied().collect(), failed, is_only_with_peers }
    }

    fn missing(&self) -> impl Iterator<Item = usize> {
        (0..self.chunks.len()).filter(|chunk| !self.has.lock().contains(chunk))
    }

    /// Keeps it for as long as the leader may send others here.
    fn linger(self) {
        tokio::spawn(tokio::time::sleep(OFFER_LIFE * 2).map(|()| drop(self.file)));
    }
}

impl Swarm {
    pub fn new(client: Client, network: Network, &Agent { address, incarnation, .. }: &Agent) -> Self {
        Self { client, network, own: Spool { address, incarnation, id: 0 }, failures: Mutex::default() }
    }

    fn reaches_peers(&self) -> bool {
        let mut failures = self.failures.lock();
        failures.retain(|then| then.elapsed() < RETRY_GAP);
        failures.len() < MAX_FAILURES
    }

    /// Lets other agents read a file for as long as it lives.
    pub fn offer(&self, file: &Arc<File>) -> Spool {
        Spool { id: self.network.offer(file), ..self.own }
    }

    /// Copies a file that a peer has offered. If it gives `false`, that must come another way.
    pub async fn take_whole(&self, peer: Spool, bytes: u64, into: File) -> Result<bool> {
        let into = Arc::new(into);
        for chunk in swarm::chunks(bytes) {
            crate::room::check_spare(&into, chunk.end - chunk.start)?;
            if !self.reaches_peers() || !self.take_from_peer(peer, chunk, &into).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives the archive, checked, in a file of this folder. With nothing, it should be fetched the plain way.
    pub async fn fetch(&self, digest: &str, folder: &Path) -> Result<Option<File>> {
        if !self.reaches_peers() {
            return Ok(None);
        }
        let Some(bytes) = self.client.shared_size(digest).await? else { return Ok(None) };
        // The spool is a second copy.
        if crate::room::spare_bytes(folder)? / 2 < bytes {
            return Ok(None);
        }
        let arriving = self.expect(digest, tempfile::tempfile_in(folder)?, bytes, false);
        try_join_all((0..LANES).map(|_| self.run_lane(&arriving))).await?;
        // A leader's answer may have been lost.
        for chunk in arriving.missing() {
            self.take_from_store(&arriving, chunk).await?;
        }
        let archive = arriving.file.try_clone()?;
        let (found, archive) = spawn_blocking(|| upload::digest_of(&archive).map(|found| (found, archive))).await??;
        if found != digest {
            tracing::warn!(digest, "what other agents gave is not this upload");
            return Ok(None);
        }
        arriving.linger();
        Ok(Some(archive))
    }

    fn expect<'a>(&self, digest: &'a str, file: File, bytes: u64, is_only_with_peers: bool) -> Arriving<'a> {
        let (file, chunks) = (Arc::new(file), swarm::chunks(bytes));
        Arriving { digest, spool: self.offer(&file), file, bytes, chunks, has: Mutex::default(), is_only_with_peers }
    }

    /// Lets the hosts that wait for a stored base run have it from here, if it is large.
    pub async fn announce(&self, name: &str, file: File, bytes: u64) -> Result<()> {
        let whole = self.expect(name, file, bytes, true);
        if whole.chunks.len() > 1 {
            whole.has.lock().extend(0..whole.chunks.len());
            self.client.next_transfer(name, &whole.progress(None)).await?;
            whole.linger();
        }
        Ok(())
    }

    /// Gives a stored base run that other agents have lately written or fetched. Only its seal shows that it is whole.
    pub async fn fetch_announced(&self, name: &str, bytes: u64, folder: &Path) -> Result<Option<File>> {
        let arriving = self.expect(name, tempfile::tempfile_in(folder)?, bytes, true);
        if arriving.chunks.len() > 1 {
            try_join_all((0..LANES).map(|_| self.run_lane(&arriving))).await?;
        }
        if arriving.missing().next().is_some() {
            return Ok(None);
        }
        let file = arriving.file.try_clone()?;
        arriving.linger();
        Ok(Some(file))
    }

    async fn run_lane(&self, arriving: &Arriving<'_>) -> Result<()> {
        let mut failed = None;
        while self.reaches_peers() {
            let progress = arriving.progress(failed);
            let Some(Transfer { chunk, from }) = self.client.next_transfer(arriving.digest, &progress).await? else {
                break;
            };
            failed = match from {
                Some(peer) if !self.take_from_peer(peer, arriving.chunks[chunk].clone(), &arriving.file).await? => {
                    Some(peer)
                }
                _ => None,
            };
            if from.is_none() || failed.is_some() {
                if arriving.is_only_with_peers {
                    // The leader hears of the peer, and the whole comes from the store.
                    return self.client.next_transfer(arriving.digest, &arriving.progress(failed)).await.map(drop);
                }
                self.take_from_store(arriving, chunk).await?;
            }
            arriving.has.lock().insert(chunk);
        }
        Ok(())
    }

    async fn take_from_peer(&self, peer: Spool, bytes: Range<u64>, into: &Arc<File>) -> Result<bool> {
        let (network, file) = (self.network.clone(), into.clone());
        let taken = spawn_blocking(move || network.fetch_chunk(peer, bytes, &file)).await?;
        match &taken {
            Ok(()) => self.failures.lock().clear(),
            Err(error) => {
                tracing::info!(peer = %peer.address, %error, "a chunk comes another way, since a peer did not give it");
                self.failures.lock().push(Instant::now());
            }
        }
        Ok(taken.is_ok())
    }

    async fn take_from_store(&self, arriving: &Arriving<'_>, chunk: usize) -> Result<()> {
        let (Range { start, end }, file) = (arriving.chunks[chunk].clone(), arriving.file.clone());
        let path = ["link", "files", arriving.digest, &start.to_string(), &end.to_string()];
        let download = || async { Ok(self.client.download(&path, &()).await?.map_ok(Vec::from).try_concat().await?) };
        let bytes = self.client.patiently(download).await?;
        Ok(spawn_blocking(move || file.write_all_at(&bytes, start)).await??)
    }
}
