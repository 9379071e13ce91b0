//! The clock, timers, tasks and waiting. The guest is idle exactly when no task is runnable.

mod account;
mod beside;
mod burst;
mod charge;
pub mod clock;
mod cpu;
pub mod dice;
mod exposure;
mod lap;
mod measured;
pub mod receiving;
mod spinning;
mod splitting;
pub mod surcharge;
mod task;
pub mod timer;
mod wait;

pub use account::accounts;
pub use burst::{End as BurstEnd, run as run_burst, settle};
pub use charge::{
    book_laps, is_measuring, note_timer_met, off_the_clock, off_the_clock_if_many, put_off_charge, resume_charge,
    start_charging, throttle, unthrottled,
};
pub use cpu::{Demand, LONG_CHARGE_NS, busy_ns, cpu_ns, current, demand, end_expired_slices, end_slices};
pub use cpu::{all_cpus, cpu_of, leave_forbidden_cpu, review_all_claims, review_claim, set_cpu_count};
pub use cpu::{likely_next, note_woken, paid_by_ns, pay, run, run_killed, run_services, try_current, used_ns};
pub use exposure::note_futex_wait;
pub use lockstep_device::NEVER;
pub use lockstep_policy::{BadList, CpuSet, queue::SLICE_NS, shares::Rivals};
pub use measured::{add_to_follow, follow_loosely, is_following, measure_afresh, measured, sighted, take_measurements};
pub use task::{TIMER_SLACK_NS, Task, TaskKind, Woken, block, block_uninterruptibly, spawn};
pub use task::{pay_charge, preempt_point, sleep_out_slack, spend, yield_now};
pub use timer::Timer;
pub use wait::{Events, Subscription, Turn, WaitQueue, Watcher};
