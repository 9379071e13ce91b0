//! Signal frames, laid out as Linux lays them, and the alternate stack.

use super::{Info, SignalSet, deliver, send, state::Action};
use crate::prelude::*;
use core::mem::offset_of;
use linux_raw_sys::general::*;
use lockstep_platform::{EXTENDED_STATE_BYTES, OFFERED_FEATURES, Registers};

pub const CALLS: &[Call] = calls![__NR_rt_sigreturn => sigreturn, __NR_sigaltstack => sigaltstack];

/// The most stack that delivering a signal takes, with alignment.
pub const FRAME_BYTES: u64 = (size_of::<Frame>() + EXTENDED_STATE_BYTES + 128) as u64;
const RED_ZONE_BYTES: u64 = 128;
/// `UC_FP_XSTATE`, `UC_SIGCONTEXT_SS` and `UC_STRICT_RESTORE_SS`.
const CONTEXT_FLAGS: u64 = 7;
/// `cs`, `gs`, `fs` and `ss`.
const SEGMENTS: [u16; 4] = [0x33, 0, 0, 0x2b];
/// The direction, trap and resume flags, which a handler starts without.
const CLEARED_FLAGS: u64 = 0x1_0500;
/// No charge is this long, so a frame that says so was made by the program.
const MOST_PUT_OFF_NS: u64 = 1 << 48;

/// An XSAVE area starts with an FXSAVE area, whose spare bytes say that more follows.
const LEGACY_BYTES: usize = 512;
const DESCRIPTION_AT: usize = 464;
const OPENING_MAGIC: u32 = 0x4650_5853;
const CLOSING_MAGIC: u32 = 0x4650_5845;
const LEGACY_FEATURES: u8 = 0b11;

/// Linux's `stack_t`. As stored, its only flag is `SS_AUTODISARM`, and it is off when empty.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct AltStack {
    start: u64,
    flags: u32,
    padding: u32,
    bytes: u64,
}

impl AltStack {
    fn contains(&self, stack_pointer: u64) -> bool {
        stack_pointer > self.start && stack_pointer - self.start <= self.bytes
    }

    fn is_in_use(&self, stack_pointer: u64) -> bool {
        self.flags & SS_AUTODISARM == 0 && self.contains(stack_pointer)
    }

    /// As a program sees it.
    fn shown(self, stack_pointer: u64) -> Self {
        let in_use = if self.is_in_use(stack_pointer) { SS_ONSTACK } else { 0 };
        Self { flags: self.flags | if self.bytes == 0 { SS_DISABLE } else { in_use }, ..self }
    }
}

/// Linux's `ucontext`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Context {
    flags: u64,
    link: u64,
    stack: AltStack,
    registers: Registers,
    segments: [u16; 4],
    error_code: u64,
    trap_number: u64,
    old_mask: SignalSet,
    fault_address: u64,
    extended_state: Addr,
    /// The rest of the charge that the handler interrupted, and its complement. Linux leaves these words unused.
    /// Here it follows the frame through nested handlers, and a jump out of the handler abandons it with the work.
    put_off_ns: [u64; 2],
    reserved: [u64; 6],
    mask: SignalSet,
}

#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Frame {
    return_address: u64,
    context: Context,
    info: Info,
}

/// Makes the thread call a handler, whose return restores its registers and `mask`.
pub(super) fn push(thread: &Thread, info: &Info, action: &Action, mask: SignalSet) -> Result<()> {
    let mut cpu = thread.context.borrow_mut();
    let (registers, stack) = (*cpu.registers(), thread.signals.alt_stack.get());
    let nested = stack.is_in_use(registers.rsp);
    let switches = action.has(SA_ONSTACK) && stack.bytes > 0 && !nested;
    let top = if switches { stack.start.wrapping_add(stack.bytes) } else { registers.rsp.wrapping_sub(RED_ZONE_BYTES) };
    let state_at = top.wrapping_sub(EXTENDED_STATE_BYTES as u64 + 4) & !63;
    let frame_at = (state_at.wrapping_sub(size_of::<Frame>() as u64) & !15).wrapping_sub(8);
    if !action.has(SA_RESTORER) || ((nested || switches) && !stack.contains(frame_at)) {
        return Err(Errno::EFAULT);
    }

    let (mut state, extended_state) = (cpu.extended_state(), Addr::new(state_at as usize));
    let (bytes, features) = (EXTENDED_STATE_BYTES as u32, OFFERED_FEATURES);
    let description = [OPENING_MAGIC, bytes + 4, features as u32, (features >> 32) as u32, bytes];
    state[DESCRIPTION_AT..][..size_of_val(&description)].copy_from_slice(description.as_bytes());
    extended_state.write_slice(&state)?;
    extended_state.at(EXTENDED_STATE_BYTES).cast().write(&CLOSING_MAGIC)?;
    let fault = thread.signals.last_fault();
    let [error_code, trap_number, fault_address] =
        fault.map_or([0; 3], |it| [it.error_code, it.trap_number, it.address]);
    crate::sched::note_timer_met();
    thread.memory_delay.put_off();
    let put_off_ns = crate::sched::put_off_charge(&thread.task);
    let context = Context {
        flags: CONTEXT_FLAGS,
        stack: stack.shown(0),
        registers,
        segments: SEGMENTS,
        error_code,
        trap_number,
        old_mask: mask,
        fault_address,
        extended_state,
        put_off_ns: [put_off_ns, !put_off_ns],
        mask,
        ..Context::new_zeroed()
    };
    Ptr::new(frame_at as usize).write(&Frame { return_address: action.restorer, context, info: *info })?;

    if stack.flags & SS_AUTODISARM != 0 {
        thread.signals.alt_stack.take();
    }
    cpu.reset_extended_state();
    *cpu.registers() = Registers {
        rip: action.handler,
        rsp: frame_at,
        rdi: info.signal.into(),
        rsi: frame_at + offset_of!(Frame, info) as u64,
        rdx: frame_at + offset_of!(Frame, context) as u64,
        rax: 0,
        rflags: registers.rflags & !CLEARED_FLAGS,
        ..registers
    };
    Ok(())
}

fn sigreturn(thread: &Thread) -> Result<u64> {
    pop(thread).inspect_err(|_| deliver::force(thread, Info::of_kernel(SIGSEGV)))
}

/// Returns the restored `rax`, since a call's result lands there.
fn pop(thread: &Thread) -> Result<u64> {
    let mut cpu = thread.context.borrow_mut();
    let context: Context = Ptr::new(cpu.registers().rsp as usize).read()?;
    let saved = context.extended_state;
    if saved.is_null() {
        cpu.reset_extended_state();
    } else {
        let mut state = [0; EXTENDED_STATE_BYTES];
        state[LEGACY_BYTES] = LEGACY_FEATURES;
        let is_whole = saved.at(DESCRIPTION_AT).cast().read() == Ok(OPENING_MAGIC);
        saved.read_slice(&mut state[..if is_whole { EXTENDED_STATE_BYTES } else { LEGACY_BYTES }])?;
        cpu.set_extended_state(&state);
    }
    *cpu.registers() = context.registers;
    send::set_mask(thread, context.mask);
    if let [put_off_ns @ ..MOST_PUT_OFF_NS, complement] = context.put_off_ns
        && complement == !put_off_ns
    {
        crate::sched::resume_charge(&thread.task, put_off_ns);
    }
    thread.memory_delay.resume();
    let _ = set_alt_stack(thread, context.stack, context.registers.rsp);
    Ok(context.registers.rax)
}

fn sigaltstack(thread: &Thread, new: Ptr<AltStack>, old: Ptr<AltStack>) -> Result<()> {
    let stack_pointer = thread.context.borrow_mut().registers().rsp;
    let before = thread.signals.alt_stack.get().shown(stack_pointer);
    if let Some(new) = new.read_optional()? {
        set_alt_stack(thread, new, stack_pointer)?;
    }
    old.write_optional(&before)
}

fn set_alt_stack(thread: &Thread, new: AltStack, stack_pointer: u64) -> Result<()> {
    let slot = &thread.signals.alt_stack;
    slot.set(match new.flags & !SS_AUTODISARM {
        _ if slot.get().is_in_use(stack_pointer) => return Err(Errno::EPERM),
        SS_DISABLE => AltStack::default(),
        0 | SS_ONSTACK if new.bytes < MINSIGSTKSZ.into() => return Err(Errno::ENOMEM),
        0 | SS_ONSTACK => AltStack { flags: new.flags & SS_AUTODISARM, ..new },
        _ => return Err(Errno::EINVAL),
    });
    Ok(())
}
