//! Writing and reading the file of a [saved](lockstep_api::saved) cluster. Both are streams, so neither needs room here.

use super::{inspector::Inspector, launch::unexpected, steering::Steering};
use crate::{
    Objects,
    farm::{leader::Leader, state::uploads_of, streams::from_agents},
};
use futures_util::{StreamExt, stream};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, Result, StartRequest,
    link::{Answer, Command, Target},
    pipe::pipe,
    saved::{self, MANIFEST, Manifest, SNAPSHOTS_FOLDER, damaged},
};
use lockstep_episode::{Episode, Source};
use std::{
    io::{self, Read},
    path::Path,
    sync::Arc,
};
use tokio::runtime::Handle;
use tokio_util::io::{ReaderStream, StreamReader, SyncIoBridge};

const LEASE_MS: u64 = 30_000;
const CHUNK_BYTES: usize = 256 << 10;
/// As for a JSON request.
const MAX_MANIFEST_BYTES: u64 = 256 << 20;

fn reader(bytes: ByteStream) -> impl Read {
    SyncIoBridge::new(StreamReader::new(bytes))
}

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
        Ok(pipe(move |into| {
            let mut file = tar::Builder::new(into);
            for (name, json) in [(MANIFEST, manifest), record] {
                saved::append(&mut file, Path::new(name), json.len() as u64, &json[..])?;
            }
            let mut archives = tar::Archive::new(reader(stream::iter(archives).flatten().boxed()));
            archives.set_ignore_zeros(true);
            for entry in archives.entries()? {
                let entry = entry?;
                if entry.header().entry_type().is_file() {
                    let name = entry.path()?.into_owned();
                    saved::append(&mut file, &name, entry.size(), entry)?;
                }
            }
            for (bytes, digest) in uploads {
                let upload = Handle::current().block_on(objects.file(&digest))?;
                saved::append(&mut file, &Source::packed_path(&digest), bytes, reader(upload))?;
            }
            file.finish()
        }))
    }

    /// Stores the uploads and the snapshots in a saved cluster, and gives the request that starts it.
    pub async fn take_saved(&self, file: ByteStream) -> Result<StartRequest> {
        let (objects, mut file) = (self.objects().clone(), reader(file));
        let take = move || {
            let request = store_entries(&objects, &mut file);
            // Only then does its sender hear the answer. A broken connection is no damage.
            io::copy(&mut file, &mut io::sink())?;
            request
        };
        tokio::task::spawn_blocking(take).await?
    }
}

fn store_entries(objects: &Objects, file: impl Read) -> Result<StartRequest> {
    let mut file = tar::Archive::new(file);
    let (mut entries, mut json) = (file.entries()?, Vec::new());
    let first = entries.next().and_then(io::Result::ok).filter(|entry| *entry.path_bytes() == *MANIFEST.as_bytes());
    let first = first.ok_or_else(|| ErrorKind::BadInput.because("this is not a file that `lockstep save` wrote"))?;
    first.take(MAX_MANIFEST_BYTES).read_to_end(&mut json)?;
    let (Manifest { parts, mut episode, .. }, mut snapshots) = (Manifest::parse(&json)?, Vec::new());
    let mut uploads = uploads_of(std::slice::from_mut(&mut episode));
    for entry in entries {
        let entry = entry.map_err(damaged)?;
        let name = entry.path().map_err(damaged)?.into_owned();
        let Some(digest) = name.file_stem().and_then(|stem| stem.to_str()) else { continue };
        if name.starts_with(SNAPSHOTS_FOLDER) && lockstep_api::upload::is_digest(digest) {
            snapshots.push(digest.to_owned());
        } else if !(lockstep_api::upload::is_digest(digest) && uploads.remove(digest)) {
            continue;
        }
        store(objects, digest, entry).map_err(|error| match error.kind {
            ErrorKind::BadInput => damaged(format_args!("{} has been altered or cut short", name.display())),
            _ => error,
        })?;
    }
    if snapshots.len() != usize::from(parts) || snapshots.is_empty() || !uploads.is_empty() {
        return Err(damaged("it has been cut short"));
    }
    Ok(StartRequest { episode, snapshots, until_ns: None, owner: None, fresh: false })
}

fn store(objects: &Objects, digest: &str, mut contents: impl Read) -> Result<()> {
    let ((objects, digest), (writer, body)) = ((objects.clone(), digest.to_owned()), tokio::io::duplex(CHUNK_BYTES));
    let body = ReaderStream::with_capacity(body, CHUNK_BYTES).boxed();
    let storing = tokio::spawn(async move { objects.put_file(&digest, body).await });
    match io::copy(&mut contents, &mut SyncIoBridge::new(writer)) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => return Err(error.into()),
        _ => {}
    }
    Handle::current().block_on(storing)?
}
