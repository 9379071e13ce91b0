//! The clock, timers, tasks and waiting. The guest is idle exactly when no task is runnable.

mod account;
mod burst;
mod charge;
pub mod clock;
mod cpu;
mod measured;
pub mod surcharge;
mod task;
pub mod timer;
mod wait;

pub use account::accounts;
pub use burst::{End as BurstEnd, catch_up, hurry, note_inspected, run as run_burst};
pub use charge::{book_laps, start_charging, throttle};
pub use cpu::{Demand, SLICE_NS, busy_ns, current, demand, end_expired_slice, end_slice, note_woken, paid_by_ns};
pub use cpu::{pay, run, run_killed, run_services, try_current, used_ns};
pub use lockstep_device::NEVER;
pub use measured::{add_to_follow, measure_afresh, measured, sighted, take_measurements};
pub use task::{TIMER_SLACK_NS, Task, TaskKind, Woken, block, block_uninterruptibly, spawn};
pub use task::{pay_charge, preempt_point, spend, yield_now};
pub use timer::Timer;
pub use wait::{Events, Subscription, WaitQueue, Watcher};
