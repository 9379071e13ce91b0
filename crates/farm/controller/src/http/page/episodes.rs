//! One episode, and its files.

use super::{View, logs, show};
use crate::{
    farm::{Inspector, Leader},
    http::{Leading, Reply, clusters::Id, rights::Asking, streamed},
    objects::Archive,
    principal::Need,
};
use axum::{Extension, http::header, response::IntoResponse};
use axum_extra::extract::Query;
use futures_util::{
    FutureExt,
    future::{OptionFuture, join},
};
use lockstep_api::{ClusterId, ClusterState, ErrorKind, Record, Result, team::Right};
use lockstep_page::{episode::Episode, log};
use lockstep_record::recording;
use lru::LruCache;
use parking_lot::Mutex;
use serde::Deserialize;
use std::{num::NonZeroUsize, path::Path, sync::Arc};

const ARCHIVES_KEPT: NonZeroUsize = NonZeroUsize::new(16).unwrap();

/// The lists of files of the episodes that were last looked at. Making one takes a read for each large file.
pub struct Archives(Mutex<LruCache<ClusterId, Arc<Archive>>>);

impl Default for Archives {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(ARCHIVES_KEPT)))
    }
}

impl Archives {
    async fn get(&self, leader: &Leader, id: ClusterId) -> Result<Arc<Archive>> {
        if let Some(archive) = self.0.lock().get(&id) {
            return Ok(archive.clone());
        }
        let archive = Arc::new(leader.objects().archive(id).await?);
        self.0.lock().put(id, archive.clone());
        Ok(archive)
    }
}

pub async fn episode(
    Extension(leader): Leading,
    Extension(who): Asking,
    Extension(archives): Extension<Arc<Archives>>,
    Id(id): Id,
    Query(query): Query<log::Query>,
) -> View {
    let stored = || join(Inspector::of(&leader).record(id), archives.get(&leader, id));
    let early = OptionFuture::from(Inspector::of(&leader).parts(id).is_none().then(stored));
    let (status, early) = tokio::try_join!(Inspector::of(&leader).status(id), early.map(Ok))?;
    let (mut record, mut log, mut files, mut lost) =
        (Record::default(), Ok(log::Page::default()), Vec::new(), Vec::new());
    if status.report.is_some() {
        let (stored, archive) = if let Some(both) = early { both } else { stored().await };
        record = stored?;
        if let Ok(archive) = &archive {
            let is_for_people = |name: &str| {
                !Path::new(name).starts_with(recording::FOLDER) && (name.contains('/') || !name.ends_with(".index"))
            };
            let shown = archive.files.iter().filter(|(name, file)| is_for_people(name) && file.bytes() > 0);
            (files, lost) = (shown.map(|(name, file)| (name.clone(), file.bytes())).collect(), archive.lost.clone());
        }
        log = async { logs::stored(&leader, &status, archive?, &query).await }.await;
    } else if status.state != ClusterState::Starting {
        record = Inspector::of(&leader).record(id).await?;
        log = logs::live(&leader, &status, &query).await;
    }
    let may_replay = who.check(Need::Right(&[Right::Submit])).is_ok() && who.may_change(&status.team);
    let episode = Episode { status, record, log, files, lost, may_replay };
    show(&who, |viewer| lockstep_page::episode::view(viewer, &query, &episode))
}

#[derive(Deserialize)]
pub struct FileQuery {
    name: String,
}

/// A guest chose its name and its contents, so a browser may only save it.
pub async fn file(
    Extension(leader): Leading,
    Id(id): Id,
    Query(FileQuery { name }): Query<FileQuery>,
) -> Reply<impl IntoResponse> {
    let archive = leader.objects().archive(id).await?;
    let file =
        archive.files.get(&name).ok_or_else(|| ErrorKind::NotFound.because(format!("{id} has no file {name:?}")))?;
    let is_odd = |letter: char| !letter.is_ascii_alphanumeric() && !".-_".contains(letter);
    let saved_as = name.rsplit('/').next().unwrap_or_default().replace(is_odd, "_");
    let headers = [
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{saved_as}\"")),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox allow-downloads".to_owned()),
    ];
    Ok((headers, streamed("application/octet-stream", file.download(leader.objects()))))
}
