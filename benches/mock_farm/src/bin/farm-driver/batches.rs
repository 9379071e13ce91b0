//! No batch that was accepted is lost, and each of its episodes gets one verdict, which stays.

use crate::{ROUND, eventually};
use futures_util::TryStreamExt;
use lockstep_api::{BatchState, ClusterId, ErrorKind, Outcome, Result, Submission, Verdict};
use lockstep_client::Client;
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Instant, sleep};

const REPEAT: u32 = 3;

pub struct Batches<'a> {
    client: &'a Client,
    /// Each that was accepted, with the run of each verdict that has been seen.
    pub known: BTreeMap<String, BTreeMap<u32, ClusterId>>,
    submitted: u32,
}

impl<'a> Batches<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, known: BTreeMap::new(), submitted: 0 }
    }

    pub async fn work_until(&mut self, end: Instant) {
        let submission = serde_json::json!({ "episodes": [crate::clusters::episode(1)], "repeat": REPEAT });
        let submission: Submission = serde_json::from_value(submission).expect("it is a submission");
        while Instant::now() < end {
            self.submitted += 1;
            let id = format!("b{:03}", self.submitted);
            if self.client.submit(&id, &submission).await.is_ok() {
                self.known.insert(id, BTreeMap::new());
            }
            sleep(ROUND).await;
            let is_open = |(_, seen): &(&String, &BTreeMap<_, _>)| seen.len() < REPEAT as usize;
            for id in Vec::from_iter(self.known.iter().filter(is_open).map(|(id, _)| id.clone())) {
                self.check(&id).await;
            }
        }
    }

    /// The usual reader drops a second verdict for one episode.
    async fn raw_verdicts(&self, id: &str) -> Result<Vec<Verdict>> {
        let chunks: Vec<_> = self.client.download(&["batches", id, "verdicts"], &()).await?.try_collect().await?;
        Ok(serde_json::Deserializer::from_slice(&chunks.concat()).into_iter().collect::<Result<_, _>>()?)
    }

    /// Gives the number of its verdicts, if the farm has answered.
    async fn check(&mut self, id: &str) -> Option<usize> {
        let verdicts = self.raw_verdicts(id).await;
        assert!(!verdicts.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound), "a batch is lost: {id}");
        let (seen, mut listed) = (self.known.get_mut(id)?, BTreeSet::new());
        for Verdict { repeat, cluster, report, .. } in verdicts.ok()? {
            let is_only = listed.insert(repeat) && *seen.entry(repeat).or_insert(cluster) == cluster;
            assert!(is_only, "an episode has two verdicts: {repeat} of {id}");
            assert!(report.outcome == Outcome::Pass, "a verdict is wrong: {:?}, {:?}", report.outcome, report.reason);
        }
        assert!(listed.iter().eq(seen.keys()), "a verdict is lost: {id} had {seen:?}, and now has {listed:?}");
        Some(listed.len())
    }

    pub async fn await_all(&mut self) {
        for id in Vec::from_iter(self.known.keys().cloned()) {
            let is_whole = async || (self.check(&id).await? == REPEAT as usize).then_some(());
            eventually("every episode has a verdict", is_whole).await;
            let ended = async || self.client.batch(&id).await.ok().filter(|batch| batch.state != BatchState::Running);
            let batch = eventually("every batch ends", ended).await;
            assert!(batch.passed == u64::from(REPEAT), "a batch has miscounted: {batch:?}");
        }
        println!("{} of {} batches were kept, and each episode has one verdict", self.known.len(), self.submitted);
    }
}
