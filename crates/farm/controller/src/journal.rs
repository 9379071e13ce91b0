//! All that a leader knows of where its records are kept.

use crate::store::{Store, Write};
use futures_util::{
    FutureExt,
    future::{self, BoxFuture},
};
use lockstep_api::{Error, Result};
use lockstep_state::{Appender, Lease, State};
use parking_lot::{RwLock, RwLockReadGuard};
use std::sync::Arc;

pub trait Backend: Send + Sync {
    fn state(&self) -> RwLockReadGuard<'_, State>;

    fn append(&self, writes: Vec<Write>);

    fn durable(&self) -> BoxFuture<'static, Result<()>> {
        future::ok(()).boxed()
    }

    fn next_commit(&self) -> BoxFuture<'static, Result<()>> {
        self.durable()
    }

    fn still_leads(&self) -> BoxFuture<'_, Result<()>> {
        future::ok(()).boxed()
    }

    fn check_store(&self) -> BoxFuture<'_, Result<()>> {
        future::ok(()).boxed()
    }

    fn lease(&self) -> Lease {
        Lease::UNENDING
    }
}

impl Backend for Appender {
    fn state(&self) -> RwLockReadGuard<'_, State> {
        Appender::state(self)
    }

    fn append(&self, writes: Vec<Write>) {
        self.write(writes);
    }

    fn durable(&self) -> BoxFuture<'static, Result<()>> {
        Appender::durable(self).boxed()
    }

    fn next_commit(&self) -> BoxFuture<'static, Result<()>> {
        Appender::next_commit(self).boxed()
    }

    fn still_leads(&self) -> BoxFuture<'_, Result<()>> {
        Appender::still_leads(self).boxed()
    }

    fn check_store(&self) -> BoxFuture<'_, Result<()>> {
        Appender::check_store(self).boxed()
    }

    fn lease(&self) -> Lease {
        Appender::lease(self)
    }
}

/// A state that ends with the process.
impl Backend for Arc<RwLock<State>> {
    fn state(&self) -> RwLockReadGuard<'_, State> {
        self.read()
    }

    fn append(&self, writes: Vec<Write>) {
        self.write().records.apply(writes);
    }
}

pub struct Journal {
    backend: Box<dyn Backend>,
    /// Why no change will be kept, if the farm can only be read.
    refusal: Option<Error>,
}

impl Journal {
    pub fn new(backend: impl Backend + 'static) -> Self {
        Self { backend: Box::new(backend), refusal: None }
    }

    /// It drops every change.
    pub fn read_only(state: State, why: Error) -> Self {
        Self { refusal: Some(why), ..Self::new(Arc::new(RwLock::new(state))) }
    }

    /// All that is durable. Commits wait while it is held.
    pub fn state(&self) -> RwLockReadGuard<'_, State> {
        self.backend.state()
    }

    pub fn term(&self) -> u64 {
        self.state().term
    }

    /// Random for each term.
    pub fn nonce(&self) -> u64 {
        self.state().nonce()
    }

    /// Fails if the farm stands still, so that nobody waits for it.
    pub fn check_writable(&self) -> Result<()> {
        self.refusal.clone().map_or(Ok(()), Err)
    }

    pub fn store(&self) -> Store<'_> {
        Store(&*self.backend)
    }

    /// Queues a few writes, which land after all earlier ones, and together or not at all.
    pub fn write(&self, writes: impl Into<Vec<Write>>) {
        if self.refusal.is_none() {
            self.backend.append(writes.into());
        }
    }

    /// Returns once all that was queued before this call is durable, however late it is first polled.
    pub fn durable(&self) -> BoxFuture<'static, Result<()>> {
        self.backend.durable()
    }

    /// The same where no client waits, so that the commit may gather more writes first.
    pub fn next_commit(&self) -> BoxFuture<'static, Result<()>> {
        self.backend.next_commit()
    }

    /// Returns once no rival can have taken over yet. A leader that was paused must not answer before that.
    pub async fn still_leads(&self) -> Result<()> {
        self.backend.still_leads().await
    }

    /// What each deletion needs.
    pub fn lease(&self) -> Lease {
        self.backend.lease()
    }

    /// Fails if the object store has been emptied, replaced or set back. That comes before saying that an object is
    /// missing or stored, unless a commit does.
    pub async fn check_store(&self) -> Result<()> {
        self.backend.check_store().await
    }

    /// Returns once the leader can answer. Nobody is to blame for a silence that lasts until then.
    pub async fn can_answer(&self) -> Result<()> {
        self.still_leads().await?;
        self.durable().await
    }
}
