//! Objects that end in a digest of their own name and contents, so that they can be checked with nothing else at hand.

use super::{Objects, altered};
use blake3::Hasher;
use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ByteStream, Error, ErrorKind, Result};
use object_store::path::Path;
use serde::de::DeserializeOwned;

/// An object with no such ending is from before there were seals, and is read as it is.
pub const EXTENSION: &str = "sealed";
const SEAL_BYTES: usize = 2 * blake3::OUT_LEN;

fn hasher(path: &Path) -> Hasher {
    Hasher::new().update(path.as_ref().as_bytes()).clone()
}

fn seal_of(hasher: &Hasher) -> Bytes {
    hasher.finalize().to_string().into()
}

pub fn sealed(path: &Path, mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(seal_of(hasher(path).update(&bytes)));
    bytes
}

impl Objects {
    pub(super) async fn write_sealed(&self, path: Path, body: ByteStream, can_be_remade: bool) -> Result<()> {
        let sealed = stream::try_unfold(Some((body, hasher(&path))), async |open| {
            let Some((mut body, mut hasher)) = open else { return Ok(None) };
            let Some(chunk) = body.try_next().await? else { return Ok(Some((seal_of(&hasher), None))) };
            hasher.update(&chunk);
            Ok(Some((chunk, Some((body, hasher)))))
        });
        self.write(path, sealed.boxed(), can_be_remade).await
    }

    pub(super) async fn write_sealed_bytes(&self, path: &Path, bytes: Vec<u8>) -> Result<()> {
        self.write_bytes(path, sealed(path, bytes)).await
    }

    /// A value that the farm can do without.
    pub(super) async fn read_if_whole<T: DeserializeOwned>(&self, path: Path) -> Result<Option<T>> {
        let read = async { Ok::<Vec<u8>, Error>(self.read_checked(path).await?.map_ok(Vec::from).try_concat().await?) };
        match read.await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged) => Ok(None),
            bytes => Ok(serde_json::from_slice(&bytes?).ok()),
        }
    }

    /// An object's contents. The stream ends in an error if they are not as they were written.
    pub(super) async fn read_checked(&self, path: Path) -> Result<ByteStream> {
        let body = self.body(&path, self.get(&path).await?);
        if path.extension() != Some(EXTENSION) {
            return Ok(body);
        }
        let start = (body, hasher(&path), BytesMut::new(), self.clone(), path);
        let checked = stream::try_unfold(start, async |(mut body, mut hasher, mut tail, objects, path)| {
            let Some(chunk) = body.try_next().await? else {
                if tail == seal_of(&hasher) {
                    return Ok(None);
                }
                return Err(objects.note_damage(&path, altered(&path)).into());
            };
            tail.extend_from_slice(&chunk);
            let contents = tail.split_to(tail.len().saturating_sub(SEAL_BYTES)).freeze();
            hasher.update(&contents);
            Ok(Some((contents, (body, hasher, tail, objects, path))))
        });
        Ok(checked.fuse().boxed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(32))]
        #[test]
        fn an_object_reads_back_unless_it_is_changed_cut_or_moved(
            chunks in proptest::collection::vec(proptest::collection::vec(0..=255u8, 0..200), 0..4),
            place: proptest::sample::Index,
        ) {
            let folder = tempfile::tempdir().unwrap();
            let objects = Objects::in_folder(folder.path(), false).unwrap();
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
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
