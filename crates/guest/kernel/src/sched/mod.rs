//! The clock, timers, tasks and waiting. The guest is idle exactly when no task is runnable.

pub mod clock;
mod task;
pub mod timer;
mod wait;

pub use lockstep_device::NEVER;
pub use task::{
    SLICE_NS, TIMER_SLACK_NS, Task, TaskKind, Woken, block, block_uninterruptibly, current, preempt_point, spawn,
    try_current, yield_now,
};
pub use task::{accounts, has_runnable, is_computing, run_next};
pub use timer::Timer;
pub use wait::{Events, Subscription, WaitQueue, Watcher};
