//! The endings whose verdicts clients have just been given. They ask for the record and the output next, which came in the
//! same read of S3.

use crate::results::Belonging;
use bytes::Bytes;
use lockstep_api::ClusterId;
use lru::LruCache;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// Verdicts run some thousands ahead of a client's downloads, in the connection's buffers.
const MOST_BYTES: usize = 64 << 20;
const ENTRY_BYTES: usize = 512;
const LIFE: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Ending {
    /// The one that its verdict names.
    pub term: u64,
    pub belonging: Belonging,
    pub record: Option<Bytes>,
    pub inline: Option<Bytes>,
}

impl Ending {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.record.iter().chain(&self.inline).map(Bytes::len).sum::<usize>()
    }
}

struct Kept {
    endings: LruCache<ClusterId, (Ending, Instant)>,
    bytes: usize,
}

pub struct Recent(Mutex<Kept>);

impl Default for Recent {
    fn default() -> Self {
        Self(Mutex::new(Kept { endings: LruCache::unbounded(), bytes: 0 }))
    }
}

impl Recent {
    pub fn keep(&self, cluster: ClusterId, ending: Ending) {
        let Kept { endings, bytes } = &mut *self.0.lock();
        *bytes += ending.bytes();
        *bytes -= endings.put(cluster, (ending, Instant::now())).map_or(0, |(old, _)| old.bytes());
        while endings.peek_lru().is_some_and(|(_, (_, at))| *bytes > MOST_BYTES || at.elapsed() > 2 * LIFE) {
            *bytes -= endings.pop_lru().map_or(0, |(_, (old, _))| old.bytes());
        }
    }

    pub fn get(&self, cluster: ClusterId) -> Option<Ending> {
        self.0.lock().endings.peek(&cluster).filter(|(_, at)| at.elapsed() <= LIFE).map(|(ending, _)| ending.clone())
    }

    /// It outlasts the rest, for a request that began with that.
    pub fn term(&self, cluster: ClusterId) -> Option<u64> {
        self.0.lock().endings.peek(&cluster).map(|(ending, _)| ending.term)
    }

    pub fn forget(&self, cluster: ClusterId) {
        let Kept { endings, bytes } = &mut *self.0.lock();
        *bytes -= endings.pop(&cluster).map_or(0, |(old, _)| old.bytes());
    }

    pub fn clear(&self) {
        *self.0.lock() = Self::default().0.into_inner();
    }
}
