//! Objects that have a [seal](lockstep_api::seal).

pub use lockstep_api::seal::{EXTENSION, sealed};

use super::{Objects, altered, not_stored};
use futures_util::{TryStreamExt, future};
use lockstep_api::{ByteStream, Error, ErrorKind, Result, seal};
use object_store::path::Path;
use serde::de::DeserializeOwned;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

impl Objects {
    pub(super) async fn write_sealed(&self, path: Path, body: ByteStream, can_be_remade: bool) -> Result<()> {
        let sealed = seal::sealing(path.as_ref(), body);
        self.write(path, sealed, can_be_remade).await
    }

    pub(super) async fn write_sealed_bytes(&self, path: &Path, bytes: Vec<u8>) -> Result<()> {
        self.write_bytes(path, sealed(path, bytes)).await
    }

    /// A value that the farm can do without.
    pub(super) async fn read_if_whole<T: DeserializeOwned>(&self, path: Path) -> Result<Option<T>> {
        let gather = |body: ByteStream| async { Ok::<Vec<u8>, Error>(body.map_ok(Vec::from).try_concat().await?) };
        match lockstep_state::read_intact(|| self.read_checked(path.clone()), gather).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged) => Ok(None),
            bytes => Ok(serde_json::from_slice(&bytes?).ok()),
        }
    }

    /// An object's contents. The stream ends in an error if they are not as they were written.
    pub(super) async fn read_checked(&self, path: Path) -> Result<ByteStream> {
        if let Some(bytes) = self.unwritten.read(&path) {
            return Ok(Box::pin(futures_util::stream::iter([Ok(bytes)])));
        }
        let body = self.body(&path, self.get(&path).await?);
        if path.extension() != Some(EXTENSION) {
            return Ok(body);
        }
        let (objects, is_altered) = (self.clone(), Arc::new(AtomicBool::new(false)));
        let (noting, error) = (is_altered.clone(), altered(&path));
        let body = seal::checked(path.as_ref(), body, move || {
            noting.store(true, Relaxed);
            error
        });
        let explain = move |error| {
            let (objects, path, is_altered) = (objects.clone(), path.clone(), is_altered.load(Relaxed));
            async move { Err(if is_altered { objects.judge_again(&path).await.into() } else { error }) }
        };
        Ok(Box::pin(body.or_else(explain)))
    }

    /// Why an object did not match its seal.
    async fn judge_again(&self, path: &Path) -> Error {
        let (objects, own) = (self.clone(), path.clone());
        let read = async {
            let body = self.body(path, self.get(path).await?);
            let body = seal::checked(path.as_ref(), body, move || objects.note_damage(&own, altered(&own)));
            Ok(body.try_for_each(|_| future::ok(())).await?)
        };
        read.await.err().unwrap_or_else(|| not_stored(format!("{path} was altered on its way")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::{StreamExt, stream};

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(32))]
        #[test]
        fn an_object_reads_back_unless_it_is_changed_cut_or_moved(
            chunks in proptest::collection::vec(proptest::collection::vec(0..=255u8, 0..200), 0..4),
            place: proptest::sample::Index,
        ) {
            let folder = tempfile::tempdir().unwrap();
            let objects = Objects::in_folder(folder.path(), false).unwrap();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
            let body = stream::iter(chunks.clone()).map(|chunk| Ok(chunk.into())).boxed();
            runtime.block_on(objects.write_sealed("a.sealed".into(), body, true)).unwrap();
            let whole = std::fs::read(folder.path().join("a.sealed")).unwrap();
            let read = |name: &str, bytes: &[u8]| {
                std::fs::write(folder.path().join(name), bytes).unwrap();
                let body = runtime.block_on(objects.read_checked(name.into())).unwrap();
                runtime.block_on(body.map_ok(Vec::from).try_concat()).map_err(|error| Error::from(error).kind)
            };
            assert_eq!(read("a.sealed", &whole), Ok(chunks.concat()));
            let (place, mut changed) = (place.index(whole.len()), whole.clone());
            changed[place] ^= 1;
            for (name, bytes) in [("a.sealed", &changed[..]), ("a.sealed", &whole[..place]), ("b.sealed", &whole)] {
                assert_eq!(read(name, bytes), Err(ErrorKind::Damaged));
            }
        }
    }
}
