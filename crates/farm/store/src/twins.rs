//! A second name for each object that a restore has put back into S3.
//!
//! Nothing calls back a deletion that is on its way, however long that takes. But it cannot name a twin, whose folder has the
//! number of the restore's epoch. A twin stands in for its object if that is missing, and is deleted with it.

use super::{Objects, failed, folder::OBJECTS};
use futures_util::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use lockstep_state::State;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, path::Path, prefix::PrefixStore,
};
use parking_lot::Mutex;
use std::{collections::HashSet, fmt, sync::Arc};

/// Another format would have another name.
const FOLDER: &str = "twins-1";
/// It has an empty object for each epoch whose twins are all there.
const WHOLE: &str = "twins-1/whole";

fn folder_of(epoch: u64) -> String {
    format!("{FOLDER}/{epoch}")
}

pub fn twin_name(epoch: u64, name: &str) -> String {
    format!("{}/{name}", folder_of(epoch))
}

fn epoch_in(object: &ObjectMeta) -> Option<u64> {
    object.location.parts().find_map(|part| part.as_ref().parse().ok())
}

#[derive(Clone, Copy, Debug)]
struct Look {
    in_epoch: u64,
    /// The epoch whose twins count.
    found: Option<u64>,
}

/// A store that shows each object and its twin as one.
#[derive(Clone, Debug)]
pub struct Twinned {
    store: Arc<dyn ObjectStore>,
    look: Arc<Mutex<Option<Look>>>,
}

impl Twinned {
    pub fn new(store: impl ObjectStore) -> Self {
        Self { store: Arc::new(store), look: Arc::default() }
    }

    fn epoch_for(&self, path: &Path) -> Option<u64> {
        self.look.lock().as_ref()?.found.filter(|_| path.prefix_matches(&OBJECTS.into()))
    }

    fn twins(&self, epoch: u64) -> impl ObjectStore + use<> {
        PrefixStore::new(self.store.clone(), folder_of(epoch))
    }

    fn twin_of(&self, path: &Path) -> Option<Path> {
        Path::parse(twin_name(self.epoch_for(path)?, path.as_ref())).ok()
    }

    /// Where an object is, for whoever reads S3 itself.
    pub async fn locate(&self, path: Path) -> Path {
        match self.twin_of(&path) {
            Some(twin) if matches!(self.store.head(&path).await, Err(Error::NotFound { .. })) => twin,
            _ => path,
        }
    }
}

impl fmt::Display for Twinned {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.store, f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Twinned {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        match (self.store.get_opts(path, options.clone()).await, self.epoch_for(path)) {
            (Err(Error::NotFound { .. }), Some(epoch)) => self.twins(epoch).get_opts(path, options).await,
            (object, _) => object,
        }
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let own = self.clone();
        let both = move |path: Path| stream::iter(own.twin_of(&path).into_iter().chain([path])).map(Ok);
        self.store.delete_stream(paths.map_ok(both).try_flatten().boxed())
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let objects = self.store.list(folder);
        let Some(epoch) = folder.and_then(|folder| self.epoch_for(folder)) else { return objects };
        let (all, mut seen) = (objects.chain(self.twins(epoch).list(folder)), HashSet::new());
        all.try_filter(move |object| future::ready(seen.insert(object.location.clone()))).boxed()
    }

    /// Only the log is listed so, and that has no twins here.
    fn list_with_offset(&self, folder: Option<&Path>, after: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list_with_offset(folder, after)
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(folder).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.store.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}

impl Objects {
    /// Where a restore puts its twins. In a folder, no deletion outlasts its lease.
    pub fn twins(&self, epoch: u64) -> Option<Self> {
        let (budget, writes, stopping) = (self.budget.clone(), self.writes.clone(), self.stopping.clone());
        self.folder.is_none().then(|| Self { budget, writes, stopping, ..Self::new(self.store.twins(epoch), None) })
    }

    pub async fn mark_twins_whole(&self, epoch: u64) -> lockstep_api::Result<()> {
        self.put_whole(&format!("{WHOLE}/{epoch}"), <_>::default()).await
    }

    /// It needs no lease, since those names never come back.
    pub async fn delete_twins_before(&self, epoch: u64) -> lockstep_api::Result<()> {
        let earlier = self.list(&FOLDER.into()).await?.into_iter().filter(|twin| epoch_in(twin) < Some(epoch));
        self.delete_all(earlier.map(|twin| twin.location).collect()).await
    }

    /// Those of a restore that was cut short count for nothing.
    pub async fn delete_unfinished_twins(&self, epoch: u64) -> lockstep_api::Result<()> {
        if self.list(&WHOLE.into()).await?.iter().any(|mark| epoch_in(mark) == Some(epoch)) {
            return Ok(());
        }
        self.delete_all(self.list(&folder_of(epoch).into()).await?.into_iter().map(|twin| twin.location).collect())
            .await
    }

    /// Has the twins of this state's last restore count, if any are left.
    pub fn find_twins<'a>(&'a self, state: &State) -> impl Future<Output = lockstep_api::Result<()>> + use<'a> {
        self.find_twins_in(state.position().epoch, state.restored_at_s().is_some())
    }

    async fn find_twins_in(&self, in_epoch: u64, is_restored: bool) -> lockstep_api::Result<()> {
        let is_known = self.store.look.lock().is_some_and(|look| look.in_epoch == in_epoch);
        if is_known || self.folder.is_some() || !is_restored {
            return Ok(());
        }
        let mut found = self.list(&WHOLE.into()).await?.iter().filter_map(epoch_in).filter(|it| *it <= in_epoch).max();
        if let Some(epoch) = found {
            found = self.store.twins(epoch).list(None).try_next().await.map_err(failed)?.map(|_| epoch);
        }
        *self.store.look.lock() = Some(Look { in_epoch, found });
        Ok(())
    }
}
