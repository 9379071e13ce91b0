//! The objects that agents and clients move themselves, and the routes by which they can avoid the leader.

use crate::{ClusterId, Error, ErrorKind, Result, is_digest, link::Upload, seal};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// On a request, the [`Route`]s that its sender can take. On an answer, it says that the body is a list of
/// [`Location`]s, and not the objects themselves.
pub const ROUTES_HEADER: &str = "lockstep-routes";
/// The checksum that S3 holds a request's body against.
pub const MD5_HEADER: &str = "content-md5";
/// A request by a signed URL must begin within this time.
pub const URL_LIFE: Duration = Duration::from_secs(60);

/// It travels as its key in the object store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Object {
    /// What a shard of one attempt hands in.
    Part { cluster: ClusterId, kind: Upload, part: u16 },
    /// Its name follows [`crate::NAME_RULE`], and must always mean the same bytes.
    Snapshot(String),
    /// An upload, by its digest.
    File(String),
}

impl Object {
    pub fn key(&self) -> String {
        let sealed = seal::EXTENSION;
        match self {
            Self::Part { cluster, kind, part } => format!("v1/results/{cluster}/{}-{part}.{sealed}", kind.as_str()),
            Self::Snapshot(name) => format!("v1/snapshots/{name}.{sealed}"),
            Self::File(digest) => format!("v1/files/{digest}"),
        }
    }

    /// The size of the object that has contents of this size.
    pub fn stored_bytes(&self, bytes: u64) -> u64 {
        if matches!(self, Self::File(_)) { bytes } else { bytes.saturating_add(seal::SEAL_BYTES as u64) }
    }

    fn from_key(key: &str) -> Option<Self> {
        let unsealed = key.strip_suffix(seal::EXTENSION).and_then(|key| key.strip_suffix('.')).unwrap_or(key);
        let object = match Vec::from_iter(unsealed.split('/'))[..] {
            ["v1", "results", cluster, name] => {
                let (kind, part) = name.split_once('-')?;
                let kind = [Upload::Output, Upload::Warps].into_iter().find(|known| known.as_str() == kind)?;
                Self::Part { cluster: cluster.parse().ok()?, kind, part: part.parse().ok()? }
            }
            ["v1", "snapshots", name] if crate::is_name(name) => Self::Snapshot(name.to_owned()),
            ["v1", "files", digest] if is_digest(digest) => Self::File(digest.to_owned()),
            _ => return None,
        };
        Some(object).filter(|object| object.key() == key)
    }
}

impl From<Object> for String {
    fn from(object: Object) -> Self {
        object.key()
    }
}

impl TryFrom<String> for Object {
    type Error = Error;

    fn try_from(key: String) -> Result<Self> {
        Self::from_key(&key)
            .ok_or_else(|| ErrorKind::BadInput.because(format!("{key:?} names no output, snapshot or file")))
    }
}

/// A way to the object store other than through the leader, which is always open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    SignedUrl,
    /// The sender knows several controllers.
    OtherController,
    /// It knows one, which may not be the leader.
    SameController,
}

/// The leader's leave to read or write one object by other routes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    pub object: Object,
    pub url: Option<String>,
    pub by_follower: bool,
}

/// An object that is about to be written, or may have been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writing {
    pub object: Object,
    /// Of its contents.
    pub bytes: u64,
    /// Of the object as it is stored, for [`MD5_HEADER`].
    pub md5: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_outputs_snapshots_and_files_can_be_named() {
        let part = Object::Part { cluster: ClusterId(7), kind: Upload::Warps, part: 2 };
        for object in [part, Object::Snapshot("a.sealed".to_owned()), Object::File("0".repeat(64))] {
            assert_eq!(Object::try_from(object.key()), Ok(object));
        }
        let results =
            ["ending-1.sealed", "output-00.sealed", "output-0"].map(|it| format!("v1/results/{:016}/{it}", 7));
        let others = ["v1/mark", "log/entry-1.sealed", "v1/snapshots/../mark.sealed", "v1/snapshots/a", "v1/files/.."];
        for key in results.into_iter().chain(others.map(String::from)) {
            assert!(Object::try_from(key.clone()).is_err(), "{key}");
        }
    }
}
