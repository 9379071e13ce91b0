//! Which hosts can run an episode, as far as they have said. One that cannot may lack a program, or a recording's CPU.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

/// While an episode waits for a host that is away, the others are asked again this often.
const ASK_AGAIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Fitness {
    refused: HashSet<String>,
    last_refusal: Option<Instant>,
    /// The hosts that have started it.
    proven: HashSet<String>,
}

impl Fitness {
    pub fn note_refusal(&mut self, host: String) {
        self.refused.insert(host);
        self.last_refusal = Some(Instant::now());
    }

    pub fn note_start(&mut self, host: String) {
        self.refused.remove(&host);
        self.proven.insert(host);
    }

    pub fn forget_old_refusals(&mut self) {
        if self.last_refusal.is_some_and(|at| at.elapsed() >= ASK_AGAIN) {
            self.refused.clear();
        }
    }

    pub fn has_refusals(&self) -> bool {
        !self.refused.is_empty()
    }

    pub fn has_refused(&self, host: &str) -> bool {
        self.refused.contains(host)
    }

    pub fn is_proven(&self, host: &str) -> bool {
        self.proven.contains(host)
    }
}
