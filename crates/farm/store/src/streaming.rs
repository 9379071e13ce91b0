//! Writes a body as it arrives, within a budget. What finds no room waits at its sender, so a slow store fills no memory.

use super::{Objects, folder::Folder, not_stored};
use bytes::Bytes;
use futures_util::TryStreamExt;
use lockstep_api::{ByteStream, ErrorKind, Result, Team};
use object_store::{MultipartUpload, ObjectStoreExt, PutPayload, path::Path};
use std::{collections::HashMap, io, sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
};

/// Each also has up to a megabyte in its connection's buffers.
const BODIES_AT_ONCE: usize = 64;
const BUDGET_BYTES: usize = 256 << 20;
/// Most objects are smaller, and are written in one step.
const FILE_PIECE_BYTES: usize = 4 << 20;
/// S3 takes 10,000 parts. Some servers want all but the last to be of one size.
const PART_BYTES: usize = 10 << 20;
const PARTS_AT_ONCE: usize = 4;
/// A sender that is silent for this long loses its room, if there is none for others.
const SILENCE: Duration = Duration::from_secs(15);

pub type TeamsBudgets = parking_lot::Mutex<HashMap<Team, Arc<Budget>>>;

pub struct Budget {
    bodies: Semaphore,
    bytes: Arc<Semaphore>,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bodies: Semaphore::new(BODIES_AT_ONCE), bytes: Arc::new(Semaphore::new(BUDGET_BYTES)) }
    }
}

impl Budget {
    async fn exhausted(&self) {
        tokio::time::sleep(SILENCE).await;
        while self.bodies.available_permits() > 0 && self.bytes.available_permits() >= PART_BYTES {
            tokio::time::sleep(SILENCE).await;
        }
    }
}

/// Cuts a body into pieces of one size, but for the last. Each has its room before it is read, and none waits for more.
struct Pieces<'a> {
    objects: &'a Objects,
    body: ByteStream,
    piece_bytes: usize,
    /// What the last piece left of a chunk.
    rest: Bytes,
    has_ended: bool,
}

impl Pieces<'_> {
    async fn next(&mut self) -> Result<(PutPayload, OwnedSemaphorePermit)> {
        let (budget, stopping) = (self.objects.budget.clone(), self.objects.stopping.clone());
        let read = async {
            let (mut room, mut piece) = (self.objects.room_to_hold(self.piece_bytes as u64).await, Vec::new());
            // A chunk may keep a far larger buffer alive, so it is copied.
            while piece.len() < self.piece_bytes && !self.has_ended {
                if self.rest.is_empty() {
                    let chunk = tokio::select! {
                        chunk = self.body.try_next() => chunk?,
                        () = budget.exhausted() => Err(ErrorKind::Unavailable.because("the upload stalled while others waited"))?,
                    };
                    (self.has_ended, self.rest) = (chunk.is_none(), chunk.unwrap_or_default());
                }
                piece.extend_from_slice(&self.rest.split_to(self.rest.len().min(self.piece_bytes - piece.len())));
            }
            drop(room.split(self.piece_bytes - piece.len()));
            piece.shrink_to_fit();
            self.objects.carried.inc_by(piece.len() as u64);
            Ok((piece.into(), room))
        };
        let stopped = || ErrorKind::Unavailable.because("the controller is stopping");
        stopping.run_until_cancelled(read).await.ok_or_else(stopped)?
    }
}

impl Objects {
    /// For what a team's clients send. They have a budget of their own, so their pace holds up no agent and no other team.
    pub fn for_team(&self, team: &Team) -> Self {
        Self { budget: self.teams_budgets.lock().entry(team.clone()).or_default().clone(), ..self.clone() }
    }

    /// For a part of a body that must be in memory whole.
    pub async fn room_to_hold(&self, bytes: u64) -> OwnedSemaphorePermit {
        let room = self.budget.bytes.clone().acquire_many_owned(bytes.min(BUDGET_BYTES as u64) as u32);
        room.await.expect("it is never closed")
    }

    /// The object appears only if the whole body arrives. It cleans up after itself even if its client has gone.
    pub(super) async fn write(&self, path: Path, body: ByteStream, can_be_remade: bool) -> Result<()> {
        let objects = self.clone();
        let write = async move {
            let _turn = objects.budget.bodies.acquire().await;
            let pieces =
                |piece_bytes| Pieces { objects: &objects, body, piece_bytes, rest: Bytes::new(), has_ended: false };
            match &objects.folder {
                Some(folder) => objects.write_draft(folder, &path, pieces(FILE_PIECE_BYTES), can_be_remade).await,
                None => objects.write_parts(&path, pieces(PART_BYTES)).await,
            }
        };
        self.writes.spawn(write).await?
    }

    /// On a full disk it reads the body to its end, to learn whether it could ever fit. A disk is also full if it has no room
    /// to refill the reserve, which comes first.
    async fn write_draft(&self, folder: &Folder, path: &Path, mut body: Pieces<'_>, can_be_remade: bool) -> Result<()> {
        let is_full = |error: &io::Error| error.kind() == io::ErrorKind::StorageFull;
        self.check_mounted().await?;
        let (mut draft, mut bytes) = (folder.fill_reserve().await.map(|()| folder.draft(path.as_ref())), 0);
        let written = loop {
            let (piece, _room) = body.next().await?;
            bytes += piece.content_length() as u64;
            draft = match draft {
                _ if body.has_ended => break async { draft?.finish(piece.into(), true).await }.await,
                Ok(draft) => draft.append(piece.into()).await,
                Err(error) if is_full(&error) => Err(error),
                Err(error) => return Err(not_stored(error)),
            };
        };
        if written.as_ref().is_err_and(is_full) {
            self.check_mounted().await?;
            folder.room.check_worth_waiting(path.as_ref(), bytes, can_be_remade)?;
        }
        self.settle(written).await.map(drop)
    }

    async fn write_parts(&self, path: &Path, mut body: Pieces<'_>) -> Result<()> {
        let first = body.next().await?;
        if body.has_ended {
            return self.store.put(path, first.0).await.map(drop).map_err(not_stored);
        }
        let mut upload = self.store.put_multipart(path).await.map_err(not_stored)?;
        let stored = send_parts(&mut *upload, first, body).await;
        if stored.is_err() {
            let _ = upload.abort().await;
        }
        stored
    }
}

async fn send_parts(
    upload: &mut dyn MultipartUpload,
    mut next: (PutPayload, OwnedSemaphorePermit),
    mut body: Pieces<'_>,
) -> Result<()> {
    let mut parts = JoinSet::new();
    while next.0.content_length() > 0 {
        let (part, room) = (upload.put_part(next.0), next.1);
        parts.spawn(async move { (part.await, drop(room)).0.map_err(not_stored) });
        if parts.len() == PARTS_AT_ONCE {
            parts.join_next().await.expect("there are some")??;
        }
        next = body.next().await?;
    }
    while let Some(sent) = parts.join_next().await {
        sent??;
    }
    upload.complete().await.map(drop).map_err(not_stored)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::{StreamExt, future::join_all, stream};
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    static CHUNK: [u8; 1 << 16] = [7; 1 << 16];

    fn slow_store() -> Objects {
        let slowly = ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
        Objects::new(ThrottledStore::new(InMemory::new(), slowly), None)
    }

    /// The agent's copy of the object may be what fills the disk.
    #[tokio::test]
    async fn an_object_does_not_wait_for_ever_behind_a_reserve_that_has_no_room() {
        let folder = tempfile::tempdir().unwrap();
        let objects = Objects::beside_agents(folder.path(), crate::DiskSharing::Lasting).unwrap();
        std::fs::create_dir_all(folder.path().join("reserve")).unwrap();
        std::os::unix::fs::symlink("/dev/full", folder.path().join("reserve/0")).unwrap();
        objects.folder.as_ref().unwrap().size_reserve(0);
        let write = || objects.write("output".into(), stream::iter([Ok(CHUNK[..].into())]).boxed(), true);
        let last_refusal = async {
            loop {
                match write().await.unwrap_err().kind {
                    ErrorKind::Unavailable => tokio::time::sleep(Duration::from_millis(100)).await,
                    kind => break kind,
                }
            }
        };
        assert_eq!(tokio::time::timeout(Duration::from_secs(60), last_refusal).await, Ok(ErrorKind::StoreFull));
        assert!(!folder.path().join("output").exists());
    }

    #[tokio::test(start_paused = true)]
    async fn bodies_wait_at_their_senders_for_a_slow_store() {
        let (objects, read) = (slow_store(), Arc::new(AtomicUsize::new(0)));
        let write = |nth: usize| {
            let (read, chunks) = (read.clone(), stream::repeat(&CHUNK[..]).take(if nth < 4 { 1000 } else { 100 }));
            let body = chunks.inspect(move |chunk| _ = read.fetch_add(chunk.len(), Relaxed));
            objects.write(nth.to_string().into(), body.map(|chunk| Ok(chunk.into())).boxed(), true)
        };
        tokio::time::timeout(Duration::from_secs(60), join_all((0..100).map(write))).await.unwrap_err();
        let bounds = BUDGET_BYTES - PART_BYTES..BUDGET_BYTES + BODIES_AT_ONCE * CHUNK.len();
        assert!(bounds.contains(&read.load(Relaxed)), "{read:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn senders_that_stall_make_way_and_a_body_of_several_parts_is_whole() {
        let objects = slow_store();
        let stalled = (0..BODIES_AT_ONCE).map(|_| objects.write("stalled".into(), stream::pending().boxed(), true));
        let contents = Bytes::from_iter((0..2 * PART_BYTES).map(|at| (at % 251) as u8));
        let chunks = Vec::from_iter(contents.chunks(999_999).map(|chunk| Ok(contents.slice_ref(chunk))));
        tokio::select! {
            biased;
            _ = join_all(stalled) => panic!("some may stay, while there is room"),
            written = objects.write("whole".into(), stream::iter(chunks).boxed(), true) => written.unwrap(),
        }
        assert!(objects.read_bytes(&"whole".into(), |_| false).await.unwrap() == contents);
    }
}
