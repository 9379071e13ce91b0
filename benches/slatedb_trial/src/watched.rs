//! An object store that counts its requests, and can be full.

use futures_util::{TryStreamExt, stream::BoxStream};
use object_store::{path::Path, *};
use std::{
    fmt, io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

#[derive(Debug)]
pub struct Watched {
    inner: Arc<dyn ObjectStore>,
    /// PUTs, GETs and LISTs.
    counts: [AtomicUsize; 3],
    pub is_full: AtomicBool,
}

impl Watched {
    pub fn new(inner: Arc<dyn ObjectStore>) -> Self {
        Self { inner, counts: Default::default(), is_full: false.into() }
    }

    pub fn take_counts(&self) -> String {
        let [puts, gets, lists] = self.counts.each_ref().map(|count| count.swap(0, Relaxed));
        format!("{puts} PUT, {gets} GET, {lists} LIST")
    }

    fn counting(&self, kind: usize) -> &dyn ObjectStore {
        self.counts[kind].fetch_add(1, Relaxed);
        &*self.inner
    }

    fn writing(&self) -> Result<&dyn ObjectStore> {
        let full = || Error::Generic { store: "watched", source: io::Error::from(io::ErrorKind::StorageFull).into() };
        if self.is_full.load(Relaxed) { Err(full()) } else { Ok(self.counting(0)) }
    }
}

impl fmt::Display for Watched {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Watched {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.writing()?.put_opts(path, bytes, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.writing()?.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.counting(1).get_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.counting(2).list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.counting(2).list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.writing()?.copy_opts(from, to, options).await
    }
}

pub async fn names(objects: &Arc<dyn ObjectStore>) -> Result<Vec<Path>> {
    objects.list(None).map_ok(|object| object.location).try_collect().await
}

/// Takes the store back to when it had only these.
pub async fn keep_only(objects: &Arc<dyn ObjectStore>, kept: &[Path]) -> Result<()> {
    for name in names(objects).await?.iter().filter(|name| !kept.contains(name)) {
        objects.delete(name).await?;
    }
    Ok(())
}
