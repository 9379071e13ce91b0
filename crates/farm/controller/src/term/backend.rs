//! A term on etcd or an embedded store, as its leader's [`Journal`].

use super::Appender;
use crate::{
    journal::{Backend, Journal, Term},
    store::{Expected, Page, Read, Store, Write},
};
use futures_util::{FutureExt, future::BoxFuture};
use lockstep_api::Result;
use std::ops::Range;

struct Stored {
    appender: Appender,
    view: Store,
}

impl Appender {
    /// A log that it writes to must be open by now.
    pub fn into_journal(self, store: &Store) -> Journal {
        let head = self.head().unwrap_or_default();
        let term = Term {
            number: self.term,
            nonce: head.nonce,
            store_id: head.logged.map(|logged| logged.store),
            is_shared: store.is_shared(),
            refusal: self.refusal.clone(),
        };
        Journal::new(term, Stored { view: self.view(store), appender: self })
    }
}

impl Read for Stored {
    fn read(&self, keys: Range<String>, expected: Expected) -> BoxFuture<'_, Result<Page>> {
        self.view.read(keys, expected)
    }
}

impl Backend for Stored {
    fn append(&self, writes: Vec<Write>) {
        self.appender.write(writes);
    }

    fn durable(&self) -> BoxFuture<'static, Result<()>> {
        self.appender.durable().boxed()
    }

    fn still_leads(&self) -> BoxFuture<'_, Result<()>> {
        self.appender.still_leads().boxed()
    }
}
