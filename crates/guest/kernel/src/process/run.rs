//! A thread's life: its program, its calls and its signals, in turn.

use super::{exit, trace};
use crate::{
    cgroup, machine,
    prelude::*,
    sched, signal, syscall,
    trap::{self, Event},
};
use lockstep_platform::Registers;

pub(super) fn run(thread: &Thread) {
    let traced = machine::boot().strace;
    let (task, mut unfinished) = (&thread.task, None);
    loop {
        // Signals come first, or another thread might take the one for which a call gave up its wait.
        if task.is_interrupted() || unfinished.is_some() {
            signal::deliver(thread, unfinished.take());
            if thread.is_ending() {
                return exit::end_thread(thread);
            }
        }
        sched::pay_charge(task);
        if task.is_interrupted() {
            continue;
        }
        let event = trap::run(thread);
        if !matches!(event, Event::Reading) {
            cgroup::enforce(thread);
        }
        match event {
            _ if thread.is_ending() => {}
            Event::Call => {
                let mut context = thread.context.borrow_mut();
                let &mut Registers { rax: number, rdi, rsi, rdx, r10, r8, r9, .. } = context.registers();
                let arguments = [rdi, rsi, rdx, r10, r8, r9];
                drop(context);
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
            Event::Interrupted | Event::Reading => {}
        }
    }
}
