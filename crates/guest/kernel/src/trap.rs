//! Running a program's code until it needs the kernel.

use crate::{
    mm::{patch, rdtsc, serve_fault},
    prelude::*,
    sched::{self, clock},
};
use lockstep_platform::{Fault, Registers, Trap, UserContext, timer};

/// A thread that makes calls, but none that reads the clock, has it read this often.
const CALLS_PER_READING: u32 = 32;
/// The time-stamp counter's rate. It counts `CLOCK_MONOTONIC`.
const CYCLES_PER_NS: u64 = 1;
/// The CPU's exception for `int3`. A single step raises the same signal.
const BREAKPOINT_TRAP: u64 = 3;

static CALLS_SINCE_READING: Global<Cell<u32>> = Global::new(Cell::new(0));
static QUICK_CALLS: Global<Cell<usize>> = Global::new(Cell::new(0));

/// What a thread must see to.
pub enum Event {
    /// A system call: its number is in `rax`, and `rip` is just past its two-byte instruction.
    Call,
    Fault(Fault),
    /// Nothing but the scheduler, and any signal that is waiting.
    Interrupted,
}

/// Runs the current task's program. Call `sched::preempt_point` and deliver signals first.
#[inline]
pub fn run(context: &mut UserContext) -> Event {
    // The tick alone comes up to a few milliseconds late, and the clock stands at its limit meanwhile.
    if sched::is_computing() {
        timer::set_alarm(clock::reschedule_at_host_ns());
    } else {
        timer::cancel_alarm();
    }
    let registers = context.registers();
    if let Some(moved_to) = patch::displaced_instruction(registers.rip) {
        (registers.rip, registers.rcx) =
            (moved_to, if registers.rcx == registers.rip { moved_to } else { registers.rcx });
    }
    match context.run() {
        trap @ (Trap::DirectCall | Trap::DispatchedCall) => {
            if let Trap::DispatchedCall = trap {
                patch::note_dispatched_call(context.registers());
            }
            CALLS_SINCE_READING.set((CALLS_SINCE_READING.get() + 1) % CALLS_PER_READING);
            if CALLS_SINCE_READING.get() == 0 {
                rdtsc::note_calls(CALLS_PER_READING as usize + QUICK_CALLS.take());
                clock::now();
            }
            Event::Call
        }
        Trap::Tick => {
            clock::now();
            Event::Interrupted
        }
        Trap::Fault(fault) if emulate_rdtsc(&fault, context.registers()) || rdtsc::recover(&fault) => {
            Event::Interrupted
        }
        Trap::Fault(fault) if crate::system::emulate_cpuid(&fault, context.registers()) => Event::Interrupted,
        Trap::Fault(fault) if fault.trap_number == BREAKPOINT_TRAP && is_at_patch(context.registers()) => {
            context.registers().rip -= 1;
            Event::Interrupted
        }
        Trap::Fault(fault) => serve_fault(fault).map_or(Event::Interrupted, Event::Fault),
    }
}

/// Serves a vDSO call on the program's own stack, with no trap. A negative result asks for the usual way.
#[inline]
pub fn quick_call(number: u32, first: usize, second: usize) -> isize {
    QUICK_CALLS.update(|count| count + 1);
    match crate::time::read_clock(number, first, second) {
        Ok(result) if !clock::must_reschedule() => result as isize,
        _ => -1,
    }
}

/// Whether the program jumped to the `int3` in a patched site.
fn is_at_patch(registers: &Registers) -> bool {
    patch::displaced_instruction(registers.rip.wrapping_sub(1)).is_some()
}

/// Answers `rdtsc` and `rdtscp` in cluster time.
fn emulate_rdtsc(fault: &Fault, registers: &mut Registers) -> bool {
    let Some(len) = rdtsc::trapped_length(fault, registers.rip as usize) else { return false };
    registers.rip += len as u64;
    if len == 3 {
        // `rdtscp` also gives the CPU's number.
        registers.rcx = 0;
    }
    let cycles = (clock::now() - clock::boot_ns()) * CYCLES_PER_NS;
    (registers.rax, registers.rdx) = (cycles & 0xffff_ffff, cycles >> 32);
    true
}
