//! All that a leader knows of where its records are kept. Another kind of store is another [`Backend`].

use crate::store::{Read, Write};
use futures_util::future::BoxFuture;
use lockstep_api::{Error, Result};

/// One term's use of a store. Its reads show at least what [`Self::durable`] has confirmed, or fail.
pub trait Backend: Read {
    /// Queues writes, which land after all earlier ones, and together or not at all.
    fn append(&self, writes: Vec<Write>);

    /// Ends once all that was queued before the call is durable, however late it is first polled.
    fn durable(&self) -> BoxFuture<'static, Result<()>>;

    /// Ends once no rival can have taken over yet.
    fn still_leads(&self) -> BoxFuture<'_, Result<()>>;
}

/// What stays the same while one controller leads.
pub struct Term {
    pub number: u64,
    /// Random, since a store that has gone back gives a number out again.
    pub nonce: u64,
    /// Tells apart the stores that have had one log.
    pub store_id: Option<u64>,
    /// Whether other controllers may read the store, and take over.
    pub is_shared: bool,
    /// Why no change will be kept, if the farm can only be read.
    pub refusal: Option<Error>,
}

pub struct Journal {
    term: Term,
    backend: Box<dyn Backend>,
}

impl Journal {
    pub fn new(term: Term, backend: impl Backend + 'static) -> Self {
        Self { term, backend: Box::new(backend) }
    }

    pub fn term(&self) -> u64 {
        self.term.number
    }

    pub fn nonce(&self) -> u64 {
        self.term.nonce
    }

    pub fn store_id(&self) -> Option<u64> {
        self.term.store_id
    }

    pub fn is_shared(&self) -> bool {
        self.term.is_shared
    }

    /// Fails if the farm stands still, so that nobody waits for it.
    pub fn check_writable(&self) -> Result<()> {
        self.term.refusal.clone().map_or(Ok(()), Err)
    }

    pub fn store(&self) -> &dyn Read {
        &*self.backend
    }

    /// Queues a few writes, which land together or not at all.
    pub fn write(&self, writes: impl Into<Vec<Write>>) {
        self.backend.append(writes.into());
    }

    /// Returns once all that was queued before this call is durable.
    pub fn durable(&self) -> BoxFuture<'static, Result<()>> {
        self.backend.durable()
    }

    /// Returns once no rival can have taken over yet. A leader that was paused must not answer before that.
    pub async fn still_leads(&self) -> Result<()> {
        self.backend.still_leads().await
    }

    /// Returns once the leader can answer. Nobody is to blame for a silence that lasts until then.
    pub async fn can_answer(&self) -> Result<()> {
        self.still_leads().await?;
        self.durable().await
    }
}
