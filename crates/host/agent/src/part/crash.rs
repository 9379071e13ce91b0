//! Lets a test kill an agent at a chosen step of a warp, which no signal from outside could hit.

use super::PartRunner;
use rustix::process::{Signal, getpid, kill_process};
use std::sync::LazyLock;

/// From `LOCKSTEP_CRASH_AT=PART,SEQ,STEP`.
static TARGET: LazyLock<Option<(u16, u64, String)>> = LazyLock::new(|| {
    let text = std::env::var("LOCKSTEP_CRASH_AT").ok()?;
    let mut fields = text.split(',');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?.to_owned()))
});

impl PartRunner {
    /// The chosen part's agent dies the first time that it has done the chosen step and knows of the chosen warp.
    pub(super) fn crash_point(&self, step: &str) {
        if let Some((part, seq, chosen)) = &*TARGET
            && (*part, chosen.as_str()) == (self.world.plan.part, step)
            && self.barrier.position().seq >= *seq
        {
            let _ = kill_process(getpid(), Signal::KILL);
        }
    }
}
