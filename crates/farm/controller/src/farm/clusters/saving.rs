//! Writing and reading the file of a [saved](lockstep_packing::saved) cluster. Both are streams, so neither needs room here.

use super::{inspector::Inspector, launch::unexpected, steering::Steering};
use crate::{
    Objects,
    farm::{leader::Leader, state::uploads_of, streams::from_agents},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, Result, StartRequest, Team,
    link::{Answer, Command, Target},
};
use lockstep_episode::{Episode, Source};
use lockstep_packing::{
    saved::{self, MANIFEST, Manifest, SNAPSHOTS_FOLDER, damaged},
    upload::{Arriving, is_digest},
};
use std::{io, path::Path, sync::Arc};
use tokio::task::spawn_blocking;

const LEASE_MS: u64 = 30_000;
/// As for a JSON request.
const MAX_MANIFEST_BYTES: u64 = 256 << 20;

impl Leader {
    pub async fn save(self: &Arc<Self>, id: ClusterId) -> Result<ByteStream> {
        let mut episode = Episode::clone(&*Steering::of(self).check_steerable(id).await?);
        episode.stop_following();
        let Answer::Lease { lease, .. } = self.call(id, 0, Command::ForkStop { lease_ms: LEASE_MS }).await? else {
            return Err(unexpected());
        };
        scopeguard::defer!(drop(self.call(id, 0, Command::Release { lease })));
        let parts = Inspector::of(self).live(id).await?.1;
        if !self.ask_statuses(id, parts, Some(lease)).await?[0].paused {
            return Err(ErrorKind::Conflict.because("the cluster is running: pause it first"));
        }
        let record = saved::record_file(&episode.name, Inspector::of(self).record(id).await?)?;
        let archives = from_agents(self, id, parts, Target::Saved { lease, lease_ms: LEASE_MS }).await?;
        let archives = archives.ok_or_else(|| ErrorKind::Conflict.because(format!("cluster {id} has ended")))?;
        let (objects, mut uploads) = (self.objects().clone(), Vec::new());
        for digest in uploads_of(std::slice::from_mut(&mut episode)) {
            uploads.push((objects.file_bytes(&digest).await?, digest));
        }
        let manifest = Manifest { parts: parts as u16, episode }.to_json()?;
        let first = [(MANIFEST, manifest), record].map(|(name, json)| {
            Ok(saved::entry(Path::new(name), json.len() as u64, stream::iter([Ok(json.into())]).boxed()))
        });
        let of_parts = stream::try_unfold(Arriving::new(stream::iter(archives).flatten().boxed()), async |archives| {
            while let Some(entry) = archives.next_entry().await? {
                if entry.is_plain_file() {
                    return Ok(Some((saved::entry(&entry.path, entry.len, archives.contents()), archives)));
                }
            }
            io::Result::Ok(None)
        });
        let uploads = stream::iter(uploads).then(move |(bytes, digest)| {
            let objects = objects.clone();
            async move { Ok(saved::entry(&Source::packed_path(&digest), bytes, objects.file(&digest).await?)) }
        });
        Ok(saved::archive(stream::iter(first).chain(of_parts).chain(uploads).try_flatten().boxed()))
    }

    /// Stores the uploads and the snapshots in a saved cluster, and gives the request that starts it.
    pub async fn take_saved(&self, team: &Team, file: ByteStream) -> Result<StartRequest> {
        let file = Arriving::new(file);
        let request = store_entries(&self.objects().for_team(team), &file).await;
        // Only then does its sender hear the answer. A broken connection is no damage.
        file.drain().await?;
        request
    }
}

fn unless_cut_off(error: io::Error) -> lockstep_api::Error {
    error.downcast().unwrap_or_else(damaged)
}

async fn read_manifest(objects: &Objects, file: &Arriving) -> Result<Manifest> {
    let bytes = match file.next_entry().await {
        Ok(Some(first)) if first.path == Path::new(MANIFEST) && first.len <= MAX_MANIFEST_BYTES => first.len,
        Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error.into()),
        _ => return Err(ErrorKind::BadInput.because("this is not a file that `lockstep save` wrote")),
    };
    let _room = objects.room_to_hold(bytes).await;
    let json = file.contents().map_ok(Vec::from).try_concat().await.map_err(unless_cut_off)?;
    spawn_blocking(move || Manifest::parse(&json)).await?
}

async fn store_entries(objects: &Objects, file: &Arriving) -> Result<StartRequest> {
    let (Manifest { parts, mut episode, .. }, mut snapshots) = (read_manifest(objects, file).await?, Vec::new());
    let mut uploads = uploads_of(std::slice::from_mut(&mut episode));
    while let Some(entry) = file.next_entry().await.map_err(unless_cut_off)? {
        let name = entry.path;
        let Some(digest) = name.file_stem().and_then(|stem| stem.to_str()).filter(|it| is_digest(it)) else { continue };
        if name.starts_with(SNAPSHOTS_FOLDER) {
            snapshots.push(digest.to_owned());
        } else if !uploads.remove(digest) {
            continue;
        }
        // Holes are not filled in, so the store gets no more than was sent.
        let contents = file.contents().map_err(|error| unless_cut_off(error).into()).boxed();
        objects.put_file(digest, contents).await.map_err(|error| match error.kind {
            ErrorKind::BadInput => damaged(format_args!("{} has been altered or cut short", name.display())),
            _ => error,
        })?;
    }
    if snapshots.len() != usize::from(parts) || snapshots.is_empty() || !uploads.is_empty() {
        return Err(damaged("it has been cut short"));
    }
    Ok(StartRequest { episode, snapshots, until_ns: None, owner: None, fresh: false })
}
