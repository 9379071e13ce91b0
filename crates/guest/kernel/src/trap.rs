//! Running a program's code until it needs the kernel.

use crate::{
    mm::{
        AT_ABSENT, AddressSpace, close_opened_code, counter, is_first_store, note_absent, note_mark, note_wire,
        pass_absent, pass_mark, pass_wire, patch, reader_stubs, serve_fault, serve_fault_late,
    },
    prelude::*,
    sched::{self, BurstEnd, clock},
    system, vfs,
};
use lockstep_elf::counter::RDTSCP;
use lockstep_platform::{Fault, Registers, Trap};

/// Going back this far makes a call or a reading again.
const CALL_BYTES: u64 = 2;

/// What a thread must see to.
pub enum Event {
    /// A system call: its number is in `rax`, and `rip` is just past its two-byte instruction.
    Call,
    Fault(Fault),
    /// Nothing but its charge, and any signal that is waiting.
    Interrupted,
    /// The same, after a reading that another run might have made with no trap. So nothing may depend on it.
    Reading,
}

/// Runs a thread's program, and pays the fixed cost of what it then asks for. Deliver signals and pay its charge first.
#[inline]
pub fn run(thread: &Thread) -> Event {
    with_registers(thread, go_where_code_has_moved);
    match sched::run_burst(thread, |trap| match trap {
        Trap::Fault(Fault { trap_number: Fault::READER_STUB, .. }) => Some(trap),
        Trap::Tick | Trap::Fault(_) => sift(thread, trap),
        _ => Some(trap),
    }) {
        BurstEnd::Trap(trap @ (Trap::DirectCall | Trap::DispatchedCall)) => {
            if let Trap::DispatchedCall = trap {
                with_registers(thread, |registers| patch::note_dispatched_call(registers));
            }
            close_opened_code();
            counter::count_call();
            sched::spend(clock::call_ns());
            return Event::Call;
        }
        BurstEnd::Trap(Trap::Reading) => {
            counter::count_reading();
            sched::spend(clock::reading_ns());
            with_registers(thread, |registers| lockstep_platform::CLOCK.finish_reading(registers));
            return Event::Reading;
        }
        BurstEnd::Trap(Trap::Fault(fault)) => return on_fault(thread, fault, false),
        BurstEnd::Early(Trap::Fault(fault)) => return on_fault(thread, fault, true),
        BurstEnd::Early(_) => with_registers(thread, |registers| registers.rip -= CALL_BYTES),
        BurstEnd::Trap(Trap::Tick) | BurstEnd::Preempted => {}
    }
    Event::Interrupted
}

#[inline]
fn with_registers<T>(thread: &Thread, work: impl FnOnce(&mut Registers) -> T) -> T {
    work(thread.context.borrow_mut().registers())
}

#[inline]
fn go_where_code_has_moved(registers: &mut Registers) {
    if let Some(moved_to) = patch::displaced_instruction(registers.rip) {
        (registers.rip, registers.rcx) =
            (moved_to, if registers.rcx == registers.rip { moved_to } else { registers.rcx });
    }
}

/// Takes a thread out of a stub that counts calls, whose own trap is like a tick.
#[cold]
fn sift(thread: &Thread, trap: Trap) -> Option<Trap> {
    let leave = || with_registers(thread, |registers| AddressSpace::current().leave_counting_stub(registers));
    match trap {
        Trap::Fault(Fault { trap_number: Fault::BREAKPOINT, .. }) if leave() => return Some(Trap::Tick),
        Trap::Fault(Fault { trap_number: Fault::SINGLE_STEP, .. }) | Trap::Tick => _ = leave(),
        _ => {}
    }
    if let Trap::Fault(fault) = trap { serve(thread, fault).map(Trap::Fault) } else { Some(trap) }
}

/// Deals with a fault that another host or another run might not take, and returns any other.
#[cold]
fn serve(thread: &Thread, fault: Fault) -> Option<Fault> {
    let is_served = with_registers(thread, |registers| {
        let is_patch = || patch::displaced_instruction(registers.rip.wrapping_sub(1)).is_some();
        if fault.trap_number == Fault::BREAKPOINT && is_patch() {
            registers.rip -= 1;
            go_where_code_has_moved(registers);
            return true;
        }
        system::emulate_cpuid(&fault, registers)
    });
    match is_served {
        true => None,
        false if let Some(absent) = note_absent(&fault) => Some(absent),
        false if is_first_store(&fault) => Some(fault),
        false => {
            let rip = with_registers(thread, |registers| registers.rip);
            note_mark(&fault, rip).or_else(|| note_wire(&fault)).or_else(|| serve_fault(fault, rip as usize))
        }
    }
}

/// One that `is_early` came with a charge, which must be paid before the clock is read.
#[cold]
fn on_fault(thread: &Thread, fault: Fault, is_early: bool) -> Event {
    let refusal = match fault.trap_number {
        AT_ABSENT if is_early => None,
        AT_ABSENT => pass_absent(fault),
        _ => serve_fault_late(fault, is_early),
    };
    vfs::tree::durability::await_owed(thread);
    let Some(fault) = refusal else { return Event::Interrupted };
    if pass_mark(thread, &fault) || pass_wire(&fault) {
        return Event::Interrupted;
    }
    if let Some(len) = with_registers(thread, |registers| counter::trapped_reader_bytes(&fault, registers.rip)) {
        if !is_early {
            if fault.trap_number != Fault::READER_STUB {
                reader_stubs::note_trapped_reader(with_registers(thread, |registers| registers.rip) as usize, len);
            }
            sched::spend(clock::reading_ns());
            with_registers(thread, |registers| read_counter(registers, len));
        }
        return Event::Interrupted;
    }
    // A program that does nothing but fault must still let time pass.
    if is_early {
        // A thread that gives way pays its charge too. With `spend`, that would depend on whether the turn happens to end.
        thread.task.charge_ns.update(|total| total + clock::call_ns());
        sched::pay_charge(&thread.task);
    } else {
        sched::spend(clock::call_ns());
    }
    Event::Fault(fault)
}

/// The time-stamp counter counts `CLOCK_MONOTONIC` in nanoseconds. `rdtscp` also gives the CPU's number.
fn read_counter(registers: &mut Registers, len: usize) {
    registers.rip += len as u64;
    if len == RDTSCP.len() {
        registers.rcx = sched::cpu_of(&sched::current()).into();
    }
    let cycles = clock::now() - clock::boot_ns();
    (registers.rax, registers.rdx) = (cycles & 0xffff_ffff, cycles >> 32);
}
