//! Other designs for turns and placement, chosen with `LOCKSTEP_TRIAL` so that they can be timed side by side.

use std::sync::LazyLock;

static TRIAL: LazyLock<String> = LazyLock::new(|| std::env::var("LOCKSTEP_TRIAL").unwrap_or_default());

pub fn is(name: &str) -> bool {
    *TRIAL == name
}
