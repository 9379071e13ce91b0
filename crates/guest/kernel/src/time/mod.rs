//! Clocks, sleeps and timer descriptors, all on cluster time.

mod clocks;
mod date;
mod sleep;
mod timerfd;
mod units;

pub use clocks::Clock;
pub use date::{Deadline, FollowsDate, follow_date, step_date};
pub use sleep::deadline_after;
pub use units::{Itimerspec, SECOND_NS, Timespec, Timeval};

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[clocks::CALLS, sleep::CALLS, timerfd::CALLS];
