//! What a cluster leaves behind.
//!
//! Each host's shard of a cluster ends with a [`Record`], and [`Record::merge`] joins them. It also fills a folder:
//!
//! | file | contents |
//! |---|---|
//! | `<member>.stdout`, `<member>.stderr` | what the member printed |
//! | `<member>.index` | when it printed it, for [`output::Lines`] |
//! | `<member>.strace` | its system calls, if traced |
//! | `<member>.histories` | the lines of its [`history`], if it recorded any |
//! | `results/<member>/<path>` | the files that it names as results |
//! | `evidence/` | what members' `on_failure` commands printed and left |
//! | `capture-<part>.pcap` | the packets that the shard's members sent, if captured, with each sender's index added to the original length |
//! | `<member>.<pid>.core` | a process that crashed in a replay |
//! | `recording/<part>` | its share of the [`recording`] |
//! | `episode.json` | the episode as it ran, from shard 0 |

mod assertion;
pub mod cases;
mod cause;
mod counts;
pub mod coverage;
mod failure;
mod focus;
pub mod hang;
mod histogram;
pub mod history;
mod lookups;
mod notches;
pub mod output;
pub mod pending;
mod record;
pub mod recording;
pub mod seek;
pub mod signs;
mod timeline;
mod trail;
mod unmet;

pub use assertion::{Assertion, AssertionCount, AssertionKind, AssertionTable};
pub use cause::Cause;
pub use counts::WarpCounts;
pub use failure::Failure;
pub use histogram::Histogram;
pub use lockstep_last_words::{Complaint, without_farewells, wording};
pub use lookups::{Lookup, Lookups, holds_modules, module_folder, module_of};
pub use record::{
    Clue, Declined, Event, EventKind, FaultSource, IdleFault, MemberRecord, MissingFile, Notice, Outcome, RealTime,
    Record, Resumed, SeedChange, Wakeups,
};
pub use timeline::Timeline;
pub use trail::{Difference, Trail};
pub use unmet::UnmetNeed;

/// The exit code of a member that was powered off, as of a process that got SIGKILL.
pub const KILLED_CODE: i32 = 137;

/// Adds two series item by item. The shorter counts as padded with zeroes.
fn add_each(sums: &mut Vec<u64>, more: &[u64]) {
    sums.resize(sums.len().max(more.len()), 0);
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.saturating_add(*more));
}

/// Whether figures from outside leave room to go on counting, alone or together.
pub fn are_countable<'a>(figures: impl IntoIterator<Item = &'a u64>) -> bool {
    figures.into_iter().copied().fold(0, u64::saturating_add) < 1 << 62
}
