//! One process's view of an object store, in which one of its requests meets a fault.

use futures_util::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{fmt, sync::Arc, time::Duration};
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    Kill,
    Pause,
    Fail,
    /// The library sends it again, as after a 500.
    Repeat,
    /// A bit of what it reads is flipped on the way.
    Flip,
    /// Each listing of all objects ends after its first, and says that it is whole.
    EndEarly,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub harm: Harm,
    /// Whether the store has acted on the request by then. A flip is then of the last byte, and else of the first.
    pub is_applied: bool,
    pub request: usize,
}

#[derive(Clone, Debug)]
pub struct Faulty {
    store: Arc<InMemory>,
    fault: Fault,
    /// How many requests there have been, and what draws the time that each takes.
    requests: Arc<Mutex<(usize, StdRng)>>,
    claimed: CancellationToken,
    pub stopped: CancellationToken,
    pub woken: CancellationToken,
}

impl Faulty {
    pub fn new(store: Arc<InMemory>, fault: Fault) -> Self {
        let requests = Arc::new((0, StdRng::seed_from_u64(fault.request as u64)).into());
        Self { store, fault, requests, claimed: <_>::default(), stopped: <_>::default(), woken: <_>::default() }
    }

    /// Whether it has added an entry to the log.
    pub fn has_claimed(&self) -> bool {
        self.claimed.is_cancelled()
    }

    pub fn has_struck(&self) -> bool {
        self.requests.lock().0 > self.fault.request
    }

    async fn request<T, F: Future<Output = Result<T>>>(&self, act: impl Fn() -> F) -> Result<T> {
        let (strikes, ms) = {
            let (count, random) = &mut *self.requests.lock();
            (std::mem::replace(count, *count + 1) == self.fault.request, random.random_range(1..20))
        };
        if self.stopped.is_cancelled() {
            self.woken.cancelled().await;
        }
        let mut answer = if !strikes || self.fault.is_applied { Some(act().await) } else { None };
        match self.fault.harm {
            _ if !strikes => tokio::time::sleep(Duration::from_millis(ms)).await,
            Harm::Fail => return Err(object_store::Error::Generic { store: "test", source: "it was lost".into() }),
            Harm::Repeat => answer = None,
            Harm::Flip | Harm::EndEarly => {}
            Harm::Kill | Harm::Pause => {
                self.stopped.cancel();
                self.woken.cancelled().await;
            }
        }
        if let Some(answer) = answer { answer } else { act().await }
    }
}

impl fmt::Display for Faulty {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}", self.fault)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Faulty {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let note = |_: &PutResult| {
            if path.as_ref().contains("/entry-") {
                self.claimed.cancel()
            }
        };
        self.request(|| self.store.put_opts(path, payload.clone(), options.clone()).inspect_ok(note)).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let flips = self.fault.harm == Harm::Flip && self.requests.lock().0 == self.fault.request;
        let mut object = self.request(|| self.store.get_opts(path, options.clone())).await?;
        if flips {
            let mut bytes = Vec::from(self.store.get_opts(path, options).await?.bytes().await?);
            let place = if self.fault.is_applied { bytes.len() - 1 } else { 0 };
            bytes[place] ^= 1;
            object.payload = object_store::GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed());
        }
        Ok(object)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let own = self.clone();
        let delete = move |path: Path| {
            let own = own.clone();
            async move { own.request(|| own.store.delete(&path)).await.map(|()| path.clone()) }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let ends_early = self.fault.harm == Harm::EndEarly && prefix == Some(&"v1".into());
        let (own, prefix) = (self.clone(), prefix.cloned());
        let all = async move { own.request(|| own.store.list(prefix.as_ref()).collect::<Vec<_>>().map(Ok)).await };
        all.into_stream().map_ok(stream::iter).try_flatten().take(if ends_early { 1 } else { usize::MAX }).boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("the tests' objects are small")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("a farm lists whole trees")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a farm copies nothing")
    }
}
