//! Refuses an order that comes late.
//!
//! A `pause` that a stalled controller or a proxy passes on after its caller has given up would undo that caller's next
//! `resume`. So a request may name a [`Moment`] from before it was sent, and counts only if its subject has had no order
//! since. A caller that is still there asks again. It may also number its tries, of which only the latest counts.

use super::Leader;
use crate::store::Write;
use lockstep_api::{ClusterId, ErrorKind, Result};
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, VecDeque};

const MOST_KEPT: usize = 16_384;
const FOLDER: &str = "retried/";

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

#[derive(Clone, Copy, Serialize, Deserialize)]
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
    /// The highest try of each request that was lately sent again, by the number of its key, the latest last.
    retried: VecDeque<(u64, Try)>,
}

fn key(number: u64) -> String {
    format!("{FOLDER}{number:020}")
}

impl Orders {
    /// Gives what a later leader must know of a try.
    fn admit(&mut self, new: Try) -> Result<Vec<Write>> {
        let next = self.retried.back().map_or(0, |(number, _)| number + 1);
        match self.retried.iter_mut().rfind(|(_, known)| known.id == new.id) {
            Some((_, known)) if known.nth > new.nth => {
                Err(ErrorKind::Conflict.because("a later try of this request has overtaken it"))
            }
            Some((number, known)) if known.nth < new.nth => {
                *known = new;
                Ok(vec![Write::put(key(*number), &new)])
            }
            None if new.nth > 0 => {
                self.retried.push_back((next, new));
                let oldest = self.retried.drain(..self.retried.len().saturating_sub(MOST_KEPT));
                Ok(oldest.map(|(number, _)| Write::Delete(key(number))).chain([Write::put(key(next), &new)]).collect())
            }
            _ => Ok(Vec::new()),
        }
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
    pub(super) async fn load_tries(&self) -> Result<()> {
        let stored = self.store().all(FOLDER).await?.into_iter();
        self.orders.lock().retried = stored.filter_map(|(name, it)| Some((name.parse().ok()?, it))).collect();
        Ok(())
    }

    fn nonce(&self) -> u64 {
        self.journal.head().map_or(0, |head| head.nonce)
    }

    pub fn moment(&self) -> Moment {
        Moment { term: self.nonce(), orders: self.orders.lock().count }
    }

    /// A try is stored before anything that it changes, and so before its reply.
    fn admit(&self, orders: &mut Orders, sent: Sent) -> Result<()> {
        let writes = sent.as_try.map(|it| orders.admit(it)).transpose()?;
        writes.into_iter().filter(|writes| !writes.is_empty()).for_each(|writes| self.journal.write(writes));
        Ok(())
    }

    /// Does a request's work, unless a later try has overtaken it.
    pub async fn serve<T>(&self, sent: Sent, work: impl Future<Output = T>) -> Result<T> {
        self.admit(&mut self.orders.lock(), sent)?;
        Ok(SENT.scope(sent, work).await)
    }

    /// Makes a change, unless its request has been overtaken by now. No other order comes in between.
    /// The farm must not be locked.
    pub(super) fn obey<T>(&self, subject: Subject, change: impl FnOnce() -> T) -> Result<T> {
        let (sent, mut orders) = (SENT.try_get().unwrap_or_default(), self.orders.lock());
        self.admit(&mut orders, sent)?;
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

    #[test]
    fn the_oldest_try_leaves_the_store_as_it_is_forgotten() {
        let retried = (0..MOST_KEPT as u64).map(|id| (id, Try { id, nth: 1 })).collect();
        let mut orders = Orders { retried, ..Orders::default() };
        let writes = orders.admit(Try { id: u64::MAX, nth: 1 }).unwrap();
        assert!(matches!(&writes[..], [Write::Delete(old), Write::Put(..)] if *old == key(0)));
        assert!(orders.admit(Try { id: 1, nth: 0 }).is_err());
    }
}
