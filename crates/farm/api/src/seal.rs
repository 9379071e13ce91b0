//! Objects that end in a digest of their own key and contents, so that they can be checked with nothing else at hand.

use crate::{ByteStream, Error};
use blake3::Hasher;
use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};

/// An object with no such ending is from before there were seals, and is read as it is.
pub const EXTENSION: &str = "sealed";
pub const SEAL_BYTES: usize = 2 * blake3::OUT_LEN;

fn hasher(key: &str) -> Hasher {
    Hasher::new().update(key.as_bytes()).clone()
}

fn seal_of(hasher: &Hasher) -> Bytes {
    hasher.finalize().to_string().into()
}

pub fn sealed(key: &impl AsRef<str>, mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(seal_of(hasher(key.as_ref()).update(&bytes)));
    bytes
}

pub fn sealing(key: &str, body: ByteStream) -> ByteStream {
    let sealed = stream::try_unfold(Some((body, hasher(key))), async |open| {
        let Some((mut body, mut hasher)) = open else { return Ok(None) };
        let Some(chunk) = body.try_next().await? else { return Ok(Some((seal_of(&hasher), None))) };
        hasher.update(&chunk);
        Ok(Some((chunk, Some((body, hasher)))))
    });
    sealed.fuse().boxed()
}

/// A sealed object's contents. The stream ends in an error if they are not as they were written.
pub fn checked(key: &str, body: ByteStream, altered: impl FnOnce() -> Error + Send + 'static) -> ByteStream {
    let start = (body, hasher(key), BytesMut::new(), altered);
    let checked = stream::try_unfold(start, async |(mut body, mut hasher, mut tail, altered)| {
        let Some(chunk) = body.try_next().await? else {
            return if tail == seal_of(&hasher) { Ok(None) } else { Err(altered().into()) };
        };
        tail.extend_from_slice(&chunk);
        let contents = tail.split_to(tail.len().saturating_sub(SEAL_BYTES)).freeze();
        hasher.update(&contents);
        Ok(Some((contents, (body, hasher, tail, altered))))
    });
    checked.fuse().boxed()
}
