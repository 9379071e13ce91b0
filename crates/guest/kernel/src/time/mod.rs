//! Clocks, sleeps and timer descriptors, all on cluster time.

mod clocks;
mod date;
mod discipline;
mod setting;
mod sleep;
mod timerfd;
mod units;

pub use clocks::Clock;
pub use date::{Deadline, FollowsDate, change_date, follow_date};
pub use discipline::{note_freeze, power_off};
pub use sleep::deadline_after;
pub use units::{Itimerspec, SECOND_NS, Timespec, Timeval};

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[clocks::CALLS, discipline::CALLS, setting::CALLS, sleep::CALLS, timerfd::CALLS];
