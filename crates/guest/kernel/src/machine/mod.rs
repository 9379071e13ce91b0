//! The member as a machine: its turns, its power, and all that it says to the agent or hears from it.

mod channel;
mod command;
mod console;
mod copy;
pub mod coverage;
mod delays;
mod draws;
mod errands;
mod fault_lines;
mod inbox;
mod init;
mod jitter;
mod outbox;
mod power;
mod requests;
mod service;
mod shutdown;
mod signal_faults;
mod turn;

pub use channel::run_remotely;
pub use console::{end_assertions, open as open_console, print_line, report_assertions};
pub use draws::draw;
pub use fault_lines::FaultLines;
pub use inbox::is_frozen;
pub use init::{heir_of_init, init_requests, signal_init};
pub use outbox::{
    astray, base_missed, base_opened, base_seen, base_used, give_up_verdict, missing_file, not_replayable, notice,
    panicked, relay, scanned, send, send_core, send_packet, trace, unsupported,
};
pub use power::{boot, branch, is_on};
pub use requests::{
    are_reads_sound, await_flush, await_path, await_turn, note_disk_use, note_shared_use, read_disk, start_flush,
    write_disk,
};
pub use service::{is_waiting, set_sysctls, tell};
pub use shutdown::{CALLS, fence, let_caller_shut_down_first, sysrq_trigger};
pub use signal_faults::{Sender, note_end, note_going_on};
pub use turn::run;
