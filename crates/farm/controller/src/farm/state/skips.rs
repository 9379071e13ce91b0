//! The episodes of a batch whose tests were all skipped. Other episodes' passes say nothing of them.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Default, Serialize, Deserialize)]
pub struct Skips {
    /// The episodes that have run a test, by their positions in the submission.
    #[serde(with = "super::bits")]
    have_run: roaring::RoaringBitmap,
    /// For each of the others that has a verdict, the name of one.
    idle: BTreeMap<u32, String>,
}

impl Skips {
    pub fn add(&mut self, episode: u32, name: &str, is_skipped: bool) {
        if !is_skipped {
            self.have_run.insert(episode);
            self.idle.remove(&episode);
        } else if !self.have_run.contains(episode) {
            self.idle.entry(episode).or_insert_with(|| name.to_owned());
        }
    }

    pub fn flaws(&self) -> impl Iterator<Item = String> {
        self.idle.values().map(|name| format!("every test was skipped in the episode of {name}, so it tested nothing"))
    }

    /// Once no more verdicts can come, only the first so many flaws matter.
    pub fn keep_flawed(&mut self, most: usize) {
        *self = Self { idle: std::mem::take(&mut self.idle).into_iter().take(most).collect(), ..Self::default() };
    }
}
