//! A thread's life: its program, its calls and its signals, in turn.

use super::{exit, trace};
use crate::{
    cgroup, machine,
    prelude::*,
    sched, signal, syscall,
    trap::{self, Event},
};

pub(super) fn run(thread: &Thread) {
    let traced = machine::boot().strace;
    let mut unfinished = None;
    loop {
        // Signals come first, or another thread might take the one for which a call gave up its wait.
        if thread.task.is_interrupted() || unfinished.is_some() {
            signal::deliver(thread, unfinished.take());
            if thread.is_ending() {
                return exit::end_thread(thread);
            }
        }
        sched::preempt_point();
        if thread.task.is_interrupted() {
            continue;
        }
        let mut context = thread.context.borrow_mut();
        let event = trap::run(&mut context);
        let registers = context.registers();
        let number = registers.rax;
        let arguments = [registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9];
        drop(context);
        cgroup::enforce(thread);
        match event {
            _ if thread.is_ending() => {}
            Event::Call => {
                let serve = if traced { trace::dispatch } else { syscall::dispatch };
                let value = match serve(thread, number, &arguments) {
                    Ok(value) => value as u64,
                    Err(error @ (Errno::ERESTARTSYS | Errno::ERESTARTNOINTR | Errno::ERESTARTNOHAND)) => {
                        unfinished = Some(error);
                        continue;
                    }
                    Err(error) => u64::from(error.0).wrapping_neg(),
                };
                thread.context.borrow_mut().registers().rax = value;
            }
            Event::Fault(fault) => signal::raise_fault(thread, fault),
            Event::Interrupted => {}
        }
    }
}
