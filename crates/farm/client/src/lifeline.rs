//! An idle connection beside a client's WebSockets, by which a controller learns that the client's machine has vanished.
//!
//! Linux probes a socket whose reader has stopped only every two minutes. It keeps probing an idle one, and answers for
//! a process that is suspended.

use super::Client;

use parking_lot::Mutex;
use reqwest::Url;
use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio_util::task::AbortOnDropHandle;

const REOPEN_GAP: Duration = Duration::from_secs(1);

/// It stays open until it is dropped.
pub(super) type Lifeline = AbortOnDropHandle<()>;

pub(super) struct Lifelines {
    pub id: u64,
    open: Mutex<HashMap<Url, Weak<Lifeline>>>,
}

impl Lifelines {
    pub fn new() -> Self {
        Self { id: rand::random(), open: Mutex::default() }
    }
}

impl Client {
    /// All sockets to the controller of this URL share one.
    pub(super) fn lifeline(&self, beside: &Url) -> Arc<Lifeline> {
        let url = beside.join(&format!("/v1/lifelines/{}", self.lifelines.id)).expect("an HTTP URL has a path");
        let mut open = self.lifelines.open.lock();
        open.get(&url).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lifeline = Arc::new(Lifeline::new(tokio::spawn(self.clone().keep_open(url.clone()))));
            open.insert(url, Arc::downgrade(&lifeline));
            lifeline
        })
    }

    async fn keep_open(self, url: Url) {
        loop {
            match self.streaming.get(url.clone()).bearer_auth(&self.token).send().await {
                // An older controller has none, and the sockets work without.
                Ok(response) if response.status().is_client_error() => return,
                Ok(response) => drop(response.bytes().await),
                Err(_) => {}
            }
            tokio::time::sleep(REOPEN_GAP).await;
        }
    }
}
