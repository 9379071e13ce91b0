//! Tells an object that cannot be read from an object store that is out of order.
//!
//! The first is [`ErrorKind::Damaged`], and holds up only what needs that object. The second is
//! [`ErrorKind::Unavailable`], and is waited out.
//!
//! A lasting 500 may be either. It is reported like the first, so that the rest can go on, but nothing is given up for it:
//! whoever would do without the object reads through [`Objects::patient`].

use super::{MARK, Objects, failed};
use hyper::StatusCode;
use lockstep_api::{Error, ErrorKind, Result};
use object_store::{ObjectStoreExt, RetryError, path::Path};
use rustix::io::Errno;
use std::{error::Error as Cause, io, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A stream that has begun can only be cut off. For this long, a reader that tries again is told why at once.
const DAMAGE_MEMORY: Duration = Duration::from_secs(5);

/// What a file system says of a file with the wrong owner, on a bad sector, or with something else in its place.
const REFUSALS: [Errno; 8] =
    [Errno::ACCESS, Errno::PERM, Errno::IO, Errno::UCLEAN, Errno::BADMSG, Errno::NODATA, Errno::LOOP, Errno::NOTDIR];

fn causes<'a>(error: &'a (dyn Cause + 'static)) -> impl Iterator<Item = &'a (dyn Cause + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

/// The file system's error behind another.
fn errno(error: &(dyn Cause + 'static)) -> Option<Errno> {
    causes(error).find_map(|cause| Errno::from_io_error(cause.downcast_ref()?))
}

/// S3's last answer behind an error.
pub fn status(error: &object_store::Error) -> Option<StatusCode> {
    causes(error).find_map(|cause| cause.downcast_ref::<RetryError>()?.status())
}

/// S3 says 500 in passing trouble, and some servers also of an object whose pieces they have lost.
fn may_pass(error: &object_store::Error) -> bool {
    status(error) == Some(StatusCode::INTERNAL_SERVER_ERROR)
}

/// When S3 is only busy, it says 503 or 429.
pub fn is_refusal(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::PermissionDenied { .. })
        || may_pass(error)
        || errno(error).is_some_and(|it| REFUSALS.contains(&it))
}

/// Also an answer that breaks off.
pub fn is_refusal_or_cut(error: &object_store::Error) -> bool {
    is_refusal(error) || is_failure(error) && status(error).is_none() && errno(error).is_none()
}

pub fn is_failure(error: &object_store::Error) -> bool {
    !matches!(error, object_store::Error::NotFound { .. })
}

pub fn cannot_read(path: impl std::fmt::Display, error: impl std::fmt::Display) -> Error {
    ErrorKind::Damaged.because(format!("{path} cannot be read from the object store: {error}"))
}

/// What a file system's error for one path means.
pub fn refusal_of(path: &std::path::Path, error: &io::Error) -> Error {
    if errno(error).is_some_and(|it| REFUSALS.contains(&it)) {
        cannot_read(path.display(), error)
    } else {
        super::not_stored(error)
    }
}

impl Objects {
    /// The same objects, for which a 500 is an outage however long it lasts.
    pub(super) fn patient(&self) -> Self {
        Self { is_patient: true, damaged: Arc::default(), ..self.clone() }
    }

    /// Whether another object can be read.
    pub(super) async fn works(&self) -> bool {
        let read = async { self.store.get(&MARK.into()).await?.bytes().await };
        !read.await.is_err_and(|error| is_failure(&error))
    }

    /// Reads, and blames the object if that fails twice in a way that may be its own, while the store works.
    pub(super) async fn reading<T, F>(
        &self,
        path: &Path,
        may_be_own: fn(&object_store::Error) -> bool,
        read: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        if self.hidden.contains(path.as_ref()) {
            return Err(ErrorKind::NotFound.because(path));
        }
        let may_be_own = |error: &object_store::Error| may_be_own(error) && !(self.is_patient && may_pass(error));
        match read().await {
            Err(error) if may_be_own(&error) && self.works().await => match read().await {
                Err(error) if may_be_own(&error) && self.works().await => {
                    let hope = if may_pass(&error) { "it may come back, so try again later: " } else { "" };
                    Err(self.note_damage(path, cannot_read(path, format!("{hope}{error}"))))
                }
                again => again.map_err(failed),
            },
            // A folder that was away may be back by the time that the leader checks its store. The mark and the log
            // are read to find out which store is there.
            Err(object_store::Error::NotFound { .. })
                if self.folder.is_some() && path.as_ref().starts_with("v1/") && path.as_ref() != super::MARK =>
            {
                self.check_same_folder().await?;
                read().await.map_err(failed)
            }
            first => first.map_err(failed),
        }
    }

    /// The error of a file that failed part way.
    pub(super) async fn explain(self, path: Path, error: io::Error) -> io::Error {
        match errno(&error).is_some_and(|it| REFUSALS.contains(&it)) && self.works().await {
            true => self.note_damage(&path, cannot_read(&path, error)).into(),
            false => ErrorKind::Unavailable.because(format!("the object store failed: {error}")).into(),
        }
    }

    pub(super) fn note_damage(&self, path: &Path, error: Error) -> Error {
        if self.check_not_damaged(path).is_ok() {
            tracing::error!(%error, "an object is damaged");
            self.damaged.lock().insert(path.clone(), (error.clone(), Instant::now()));
        }
        error
    }

    pub(super) fn check_not_damaged(&self, path: &Path) -> Result<()> {
        let mut known = self.damaged.lock();
        known.retain(|_, (_, found)| found.elapsed() < DAMAGE_MEMORY);
        known.get(path).map_or(Ok(()), |(error, _)| Err(error.clone()))
    }
}
