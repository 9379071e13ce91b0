//! Copies of all the files and results, for backups.

use super::{
    MARK, Objects, altered,
    damage::{cannot_read, is_refusal},
    folder::OBJECTS,
    found,
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future, stream};
use lockstep_api::{ByteStream, ClusterId, ErrorKind, Result, seal};
use lockstep_packing::upload;
use lockstep_state::Lease;
use object_store::path::Path;
use parking_lot::Mutex;
use std::sync::Arc;

/// One request may break off, or be told that it failed when it has not.
const TRIES: usize = 3;

/// What came of reading an object to its end.
pub struct Passed {
    pub digest: String,
    pub bytes: u64,
    /// Whether it is as its seal or its name says. Only then is it copied.
    pub is_intact: bool,
}

/// Where a store keeps something that a farm's state names.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// By its digest.
    File(String),
    /// By the name of its folder.
    Batch(String),
    Results(ClusterId),
}

/// One try at that.
#[derive(Default)]
struct Reading {
    hasher: blake3::Hasher,
    broke_off: bool,
    is_altered: bool,
}

fn path_of(name: &str) -> Result<Path> {
    Path::parse(name).map_err(|error| ErrorKind::Damaged.because(error))
}

/// The same bytes, which end in an error unless they are intact.
fn watched(path: &Path, body: ByteStream, reading: &Arc<Mutex<Reading>>) -> ByteStream {
    let ([hashing, ending, failing], error) = ([(); 3].map(|()| reading.clone()), altered(path));
    let body = body.inspect(move |chunk| match chunk {
        Ok(bytes) => _ = hashing.lock().hasher.update(bytes),
        Err(_) => hashing.lock().broke_off = true,
    });
    let fail = move || {
        failing.lock().is_altered = true;
        error
    };
    if path.extension() == Some(seal::EXTENSION) {
        return seal::sealing(path.as_ref(), seal::checked(path.as_ref(), body.boxed(), fail));
    }
    let digest = path.filename().filter(|name| upload::is_digest(name)).map(str::to_owned);
    let differs = move || digest.is_some_and(|digest| ending.lock().hasher.finalize().to_string() != digest);
    body.chain(stream::once(async { differs().then(|| Err(fail().into())) }).filter_map(future::ready)).boxed()
}

impl Objects {
    /// The names of all but the mark, which each leader makes, and base runs' snapshots, which are a cache. With them comes
    /// a line for each folder that cannot be listed.
    pub async fn names(&self) -> Result<(Vec<String>, Vec<String>)> {
        let (mut objects, mut names, mut unlisted) = (self.walk(OBJECTS), Vec::new(), Vec::new());
        while let Some(object) = objects.next().await {
            match object {
                Err(error) if error.kind == ErrorKind::Damaged => unlisted.push(error.message),
                object => names.push(object?.location.to_string()),
            }
        }
        names.retain(|name| name != MARK && !name.starts_with("v1/snapshots/"));
        Ok((names, unlisted))
    }

    /// The names of the objects that may be in one place. Some stores end a listing of many folders early, and this is none.
    pub async fn names_in(&self, place: &Place) -> Result<Vec<String>> {
        let folder = match place {
            Place::File(digest) => return Ok(vec![format!("{}/{digest}", crate::FILES)]),
            Place::Batch(folder) => crate::files::folder_of(folder),
            Place::Results(cluster) => crate::results::folder_of(*cluster),
        };
        let readable = self
            .walk(folder.as_ref())
            .filter(|it| future::ready(!it.as_ref().is_err_and(|error| error.kind == ErrorKind::Damaged)));
        readable.map_ok(|object| object.location.to_string()).try_collect().await
    }

    /// The same objects, as if there were only those with these names.
    pub async fn only(&self, is_shown: impl Fn(&str) -> bool) -> Result<Self> {
        let hidden = self.names().await?.0.into_iter().filter(|name| !is_shown(name));
        Ok(Self { hidden: Arc::new(hidden.collect()), ..self.clone() })
    }

    /// Reads an object to its end unless it is not there, and copies it if there is a location for that.
    /// It may be altered on its way, so what no seal or name bears out must be read twice alike.
    pub async fn pass_through(&self, name: &str, to: Option<&Self>) -> Result<Option<Passed>> {
        self.pass_through_with(name, to, || ()).await
    }

    /// The same, with a call for each chunk that comes.
    pub async fn pass_through_with(
        &self,
        name: &str,
        to: Option<&Self>,
        progress: impl Fn() + Clone + Send + 'static,
    ) -> Result<Option<Passed>> {
        let (path, mut tries, mut digests) = (path_of(name)?, 0, Vec::new());
        let has_sum = path.extension() == Some(seal::EXTENSION) || path.filename().is_some_and(upload::is_digest);
        loop {
            let Some(object) = found(self.get(&path).await)? else { return Ok(None) };
            let (reading, progress) = (Arc::default(), progress.clone());
            let body = watched(&path, self.body(&path, object).inspect(move |_| progress()).boxed(), &reading);
            let only_checks = !has_sum && digests.len() % 2 == 1;
            let passed = match to.filter(|_| !only_checks) {
                Some(to) => to.write(path.clone(), body, false).await,
                None => body.try_for_each(|_| future::ok(())).await.map_err(Into::into),
            };
            let Reading { hasher, broke_off, is_altered } = std::mem::take(&mut *reading.lock());
            match passed.err().filter(|_| !is_altered) {
                None => {
                    let digest = hasher.finalize().to_string();
                    let is_repeat =
                        if only_checks { digests.last() == Some(&digest) } else { digests.contains(&digest) };
                    if has_sum && !is_altered || is_repeat {
                        return Ok(Some(Passed { digest, bytes: hasher.count(), is_intact: !is_altered }));
                    } else if digests.len() == TRIES {
                        return Err(cannot_read(path, "no two readings are alike"));
                    }
                    digests.push(digest);
                }
                Some(error) if error.kind != ErrorKind::Unavailable => return Err(error),
                Some(_) if tries + 1 < TRIES => tries += 1,
                Some(error) if broke_off && self.works().await => return Err(cannot_read(path, error)),
                Some(error) => return Err(error),
            }
        }
    }

    pub async fn whole(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(found(self.patient().read_bytes(&path_of(name)?, is_refusal).await)?.map(Bytes::from))
    }

    pub async fn put_whole(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.put(&path_of(name)?, bytes).await
    }

    pub async fn delete_named(&self, lease: &Lease, name: &str) -> Result<()> {
        self.delete(lease, &path_of(name)?).await
    }
}
