//! Refuses an order that comes late.
//!
//! A `pause` that a stalled controller or a proxy passes on after its client has given up would undo that client's next
//! `resume`. So a request may name a [`Moment`] from before it was sent, and counts only if its subject has had no order
//! since. A client that is still there asks again. It may also number its tries, of which a leader obeys only the latest.
//! No other leader takes a moment, so only the tries of orders that name none are stored.

use crate::{
    objects::check_version,
    store::{Store, Write},
};
use lockstep_api::{ClusterId, ErrorKind, Result};
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, VecDeque};

const MOST_KEPT: usize = 16_384;
const KEY: &str = "tries";
const VERSION: u32 = 1;
/// They are one value, which is written whole for each.
const MOST_STORED: usize = 1024;

/// What a request says of when it was made.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    pub as_try: Option<Try>,
    pub after: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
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

#[derive(Serialize, Deserialize)]
struct Stored {
    version: u32,
    tries: VecDeque<Try>,
}

#[derive(Default)]
pub(super) struct Orders {
    pub count: u64,
    /// The count at each subject's last order.
    last: HashMap<Subject, u64>,
    /// No other subject has had one since this count.
    forgotten: u64,
    /// The highest try of each request that was lately sent again, the latest last.
    retried: VecDeque<Try>,
    /// The same, of the orders that named no moment.
    stored: VecDeque<Try>,
}

impl Orders {
    pub async fn load(store: Store<'_>) -> Result<Self> {
        let Some(Stored { version, tries }) = store.get(KEY).await? else { return Ok(Self::default()) };
        check_version("the store's list of tries", version, VERSION)?;
        Ok(Self { retried: tries.clone(), stored: tries, ..Self::default() })
    }

    pub fn admit(&mut self, sent: Sent) -> Result<()> {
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

    /// What later leaders must know of an order that has been admitted.
    pub fn save(&mut self, sent: Sent) -> Option<Write> {
        let new = sent.as_try.filter(|new| new.nth > 0 && sent.after.is_none() && !self.stored.contains(new))?;
        self.stored.retain(|known| known.id != new.id);
        self.stored.push_back(new);
        self.stored.drain(..self.stored.len().saturating_sub(MOST_STORED));
        Some(Write::put(KEY.to_owned(), &Stored { version: VERSION, tries: self.stored.clone() }))
    }

    pub fn take(&mut self, subject: Subject, term: u64, after: Option<Moment>) -> Result<()> {
        let last = self.last.get(&subject).copied().unwrap_or(self.forgotten);
        if after.is_some_and(|after| after.term != term || after.orders < last) {
            let why = "another request or another leader has come since this request was made, so it was not obeyed";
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
    fn only_the_latest_repeats_that_name_no_moment_are_stored() {
        let sent = |id, nth| Sent { as_try: Some(Try { id, nth }), after: None };
        let stored = (0..MOST_STORED as u64).map(|id| Try { id, nth: 1 }).collect();
        let mut orders = Orders { stored, ..Orders::default() };
        let with_moment = Sent { after: Some(Moment { term: 7, orders: 0 }), ..sent(5000, 1) };
        assert!([with_moment, sent(5000, 0), sent(1, 1)].into_iter().all(|it| orders.save(it).is_none()));
        orders.save(sent(0, 2)).unwrap();
        let Some(Write::Put(_, value)) = orders.save(sent(5000, 1)) else { panic!("nothing is stored") };
        let ids = serde_json::from_str::<Stored>(&value).unwrap().tries.into_iter().map(|it| it.id);
        assert!(ids.eq((2..MOST_STORED as u64).chain([0, 5000])));
    }
}
