//! Refuses an order that comes late.
//!
//! A `pause` that a stalled controller or a proxy passes on after its caller has given up would undo that caller's next
//! `resume`. So a request may name a [`Moment`] from before it was sent, and counts only if its subject has had no order
//! since. A caller that is still there asks again. It may also number its tries, of which a leader obeys only the latest.

use super::Leader;
use lockstep_api::{ClusterId, ErrorKind, Result};
use std::collections::{HashMap, VecDeque};

const MOST_KEPT: usize = 16_384;

tokio::task_local! {
    /// Of the request that this task serves.
    static SENT: Sent;
}

/// What a request says of when it was made.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    pub as_try: Option<Try>,
    pub after: Option<Moment>,
}

#[derive(Clone, Copy)]
pub struct Try {
    pub id: u64,
    pub nth: u32,
}

#[derive(Clone, Copy)]
pub struct Moment {
    /// The term's nonce, or 0 while nobody leads.
    pub term: u64,
    /// How many it had obeyed.
    pub orders: u64,
}

/// What one order can undo another about.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum Subject {
    Batch(String),
    Cluster(ClusterId),
    Host(String),
}

#[derive(Default)]
pub(super) struct Orders {
    count: u64,
    /// The count at each subject's last order.
    last: HashMap<Subject, u64>,
    /// No other subject has had one since this count.
    forgotten: u64,
    /// The highest try of each request that was lately sent again, the latest last.
    retried: VecDeque<Try>,
}

impl Orders {
    fn admit(&mut self, sent: Sent) -> Result<()> {
        let Some(new) = sent.as_try else { return Ok(()) };
        match self.retried.iter_mut().rfind(|known| known.id == new.id) {
            Some(known) if known.nth > new.nth => {
                return Err(ErrorKind::Conflict.because("a later try of this request has overtaken it"));
            }
            Some(known) => *known = new,
            None if new.nth > 0 => self.retried.push_back(new),
            None => {}
        }
        self.retried.drain(..self.retried.len().saturating_sub(MOST_KEPT));
        Ok(())
    }

    fn take(&mut self, subject: Subject, term: u64, after: Option<Moment>) -> Result<()> {
        let last = self.last.get(&subject).copied().unwrap_or(self.forgotten);
        if after.is_some_and(|after| after.term != term || after.orders < last) {
            let why = "another order or another leader has come since this request was made, so it was not obeyed";
            return Err(ErrorKind::Overtaken.because(why));
        }
        if self.last.len() >= MOST_KEPT {
            (self.last, self.forgotten) = (HashMap::new(), self.count);
        }
        self.count += 1;
        self.last.insert(subject, self.count);
        Ok(())
    }
}

impl Leader {
    fn nonce(&self) -> u64 {
        self.journal.head().map_or(0, |head| head.nonce)
    }

    pub fn moment(&self) -> Moment {
        Moment { term: self.nonce(), orders: self.orders.lock().count }
    }

    /// Does a request's work, unless a later try has overtaken it.
    pub async fn serve<T>(&self, sent: Sent, work: impl Future<Output = T>) -> Result<T> {
        self.orders.lock().admit(sent)?;
        Ok(SENT.scope(sent, work).await)
    }

    /// Makes a change, unless its request has been overtaken by now. No other order comes in between.
    /// The farm must not be locked.
    pub(super) fn obey<T>(&self, subject: Subject, change: impl FnOnce() -> T) -> Result<T> {
        let (sent, mut orders) = (SENT.try_get().unwrap_or_default(), self.orders.lock());
        orders.admit(sent)?;
        orders.take(subject, self.nonce(), sent.after)?;
        Ok(change())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_is_refused_after_another_for_its_subject_even_once_that_is_forgotten() {
        let (mut orders, host) = (Orders::default(), |number: usize| Subject::Host(number.to_string()));
        let after = |orders| Some(Moment { term: 7, orders });
        assert!(orders.take(host(0), 8, after(0)).is_err());
        (0..3).for_each(|number| orders.take(host(number), 7, after(0)).unwrap());
        assert!(orders.take(host(0), 7, after(0)).is_err());
        (3..=MOST_KEPT).for_each(|number| orders.take(host(number), 7, None).unwrap());
        assert_eq!(orders.last.len(), 1);
        assert!(orders.take(host(0), 7, after(0)).is_err());
        orders.take(host(0), 7, after(orders.count)).unwrap();
    }
}
