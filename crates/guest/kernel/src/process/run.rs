//! A thread's life: its program, its calls and its signals, in turn.

use super::{exit, trace};
use crate::{
    cgroup, machine,
    prelude::*,
    sched, signal, syscall,
    trap::{self, Event},
};
use lockstep_platform::Registers;

impl Thread {
    /// The deadline of the running call, as it was reckoned before any restart.
    #[inline]
    pub fn first_deadline_ns(&self, reckoned_ns: u64) -> u64 {
        let deadline_ns = self.first_deadline_ns.get().unwrap_or(reckoned_ns);
        self.first_deadline_ns.set(Some(deadline_ns));
        deadline_ns
    }
}

pub(super) fn run(thread: &Thread) {
    let traced = machine::boot().strace;
    let (task, mut unfinished) = (&thread.task, None);
    loop {
        // Signals come first, or another thread might take the one for which a call gave up its wait.
        if task.is_interrupted() || unfinished.is_some() {
            thread.leave_call();
            unfinished = signal::deliver(thread, unfinished);
            if thread.is_ending() {
                return exit::end_thread(thread);
            }
        }
        sched::pay_charge(task);
        if task.is_interrupted() {
            continue;
        }
        let slice_ended_ns = task.slice_ended_ns.get();
        // A call that no handler has ended goes on without the program running, so none can come between unseen.
        let event = if unfinished.take().is_some() {
            sched::preempt_point();
            Event::Call
        } else {
            thread.first_deadline_ns.set(None);
            trap::run(thread)
        };
        // A reading at which a slice ends traps in every run.
        let is_judged = !matches!(event, Event::Reading) || task.slice_ended_ns.get() != slice_ended_ns;
        let is_delayed = is_judged && !cgroup::memory::enforce(thread);
        match event {
            _ if thread.is_ending() => {}
            Event::Call if is_delayed => unfinished = Some(Errno::ERESTARTNOINTR),
            Event::Call => {
                let mut context = thread.context.borrow_mut();
                let &mut Registers { rax: number, rdi, rsi, rdx, r10, r8, r9, .. } = context.registers();
                let arguments = [rdi, rsi, rdx, r10, r8, r9];
                drop(context);
                let serve = if traced { trace::dispatch } else { syscall::dispatch };
                let value = match thread.serve_call(|| serve(thread, number, &arguments)) {
                    Ok(value) => value as u64,
                    Err(error @ (Errno::ERESTARTSYS | Errno::ERESTARTNOINTR | Errno::ERESTARTNOHAND)) => {
                        unfinished = Some(error);
                        continue;
                    }
                    Err(error) => u64::from(error.0).wrapping_neg(),
                };
                thread.context.borrow_mut().registers().rax = value;
                cgroup::memory::measure_shrunk_groups();
            }
            Event::Fault(fault) => signal::raise_fault(thread, fault),
            Event::Interrupted | Event::Reading => {}
        }
    }
}
