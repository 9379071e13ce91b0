//! Making a client's change, unless it has been [overtaken](super::orders).

use super::{
    leader::Leader,
    orders::{Moment, Sent, Subject},
};
use lockstep_api::Result;

tokio::task_local! {
    /// Of the request that this task serves.
    static SENT: Sent;
}

impl Leader {
    pub fn moment(&self) -> Moment {
        Moment { term: self.journal.nonce(), orders: self.orders.lock().count }
    }

    /// Does a request's work, unless a later try has overtaken it.
    pub async fn serve<T>(&self, sent: Sent, work: impl Future<Output = T>) -> Result<T> {
        self.orders.lock().admit(sent)?;
        Ok(SENT.scope(sent, work).await)
    }

    /// What all tries of the present request have in common, if its client numbers them.
    pub(super) fn present_order() -> Option<u64> {
        Some(SENT.try_get().ok()?.as_try?.id)
    }

    /// Makes a change, unless its request has been overtaken by now. No other order comes in between.
    /// The farm must not be locked.
    pub(super) fn obey<T>(&self, subject: Subject, change: impl FnOnce() -> T) -> Result<T> {
        let (sent, mut orders) = (SENT.try_get().unwrap_or_default(), self.orders.lock());
        orders.admit(sent)?;
        orders.take(subject, self.journal.nonce(), sent.after)?;
        // It lands before the change and the reply. A store that is full takes only what a removal needs.
        if self.journal.check_writable().is_ok()
            && let Some(write) = orders.save(sent)
        {
            self.journal.write([write]);
        }
        Ok(change())
    }
}
