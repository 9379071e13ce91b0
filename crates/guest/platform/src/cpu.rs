//! Entering and leaving a program's code.
//!
//! The kernel is built for plain x86-64 and has no thread-local storage, so a trap saves only the
//! integer and XMM registers. The rest stays in the CPU until another thread needs it.

use crate::{Global, fiber::call_by_jumps, layout, segments::Segments};
use alloc::{boxed::Box, vec::Vec};
use core::{
    arch::{asm, naked_asm},
    cell::Cell,
    mem::offset_of,
    ptr,
};
use linux_raw_sys::general::{SI_KERNEL, SIGSEGV};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The size of a standard XSAVE area with x87, SSE, AVX, AVX-512 and APX state.
pub const EXTENDED_STATE_BYTES: usize = 2688;
pub(crate) const EXTENDED_MASK: u32 = 0x8_00e7;
/// The parts of it that every guest's CPU has: x87, SSE and AVX.
pub const OFFERED_FEATURES: u64 = 0b111;
const SSE_FEATURE: u64 = 0b10;
const XMM_AT: usize = 160;
const MXCSR_AT: usize = 24;
const HEADER_AT: usize = 512;
const AVX_AT: usize = 576;
const AVX_END: usize = 832;
/// Carry, parity, adjust, zero, sign, trap, direction, overflow, alignment check and ID.
pub const USER_FLAGS: u64 = 0x24_0dd5;
pub(crate) const FIXED_FLAGS: u64 = 0x202;
/// The flag that makes the CPU trap after each instruction.
pub const TRAP_FLAG: u64 = 0x100;
/// Trap, direction, nested task and alignment check. A program can set them, and compiled code cannot run under them,
/// so each way into the kernel clears them first.
const HARMFUL_FLAGS: u64 = 0x4_4500;

/// Linux gives zeroes, which the ABI does not promise. While all are zero, what `xsave` writes on AMD tells whether the host
/// has switched tasks, and glibc's lazy binding leaves that on the stack. So one has 1.0 in its upper half.
const INITIAL_XMM: [u128; 16] = {
    let mut xmm = [0; 16];
    xmm[14] = 0x3ff0 << 112;
    xmm
};

/// The integer registers, in the order of Linux's `sigcontext`.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Registers {
    pub r8: u64,
    pub r9: u64,
    pub r10: u64,
    pub r11: u64,
    pub r12: u64,
    pub r13: u64,
    pub r14: u64,
    pub r15: u64,
    pub rdi: u64,
    pub rsi: u64,
    pub rbp: u64,
    pub rbx: u64,
    pub rdx: u64,
    pub rax: u64,
    pub rcx: u64,
    pub rsp: u64,
    pub rip: u64,
    pub rflags: u64,
}

/// A CPU exception, as the host reported it.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub signal: u32,
    /// `si_code`.
    pub code: i32,
    /// `si_addr`.
    pub address: u64,
    pub trap_number: u64,
    pub error_code: u64,
}

impl Fault {
    /// The `trap_number` of a step under the trap flag, and of `int3`. Both raise `SIGTRAP`.
    pub const SINGLE_STEP: u64 = 1;
    pub const BREAKPOINT: u64 = 3;
    /// That of a [`reader_stub`], whose `error_code` is the reader's length. No CPU has it.
    pub const READER_STUB: u64 = 258;
}

/// Why a program stopped running. After a call, `rip` is just past the `syscall` instruction.
#[derive(Clone, Copy, Debug)]
pub enum Trap {
    /// A system call through the vDSO or a patched site.
    DirectCall,
    /// A system call that the host bounced back with a signal.
    DispatchedCall,
    /// The vDSO wants the kernel to pay for a reading of the clock.
    Reading,
    /// The host's tick.
    Tick,
    Fault(Fault),
}

#[derive(Clone)]
#[repr(C, align(64))]
pub(crate) struct State {
    pub registers: Registers,
    xmm: [u128; 16],
    kernel_stack_pointer: usize,
    pub trap: Trap,
    /// These four are stale while this state is the loaded one.
    fs_base: u64,
    segments: Segments,
    /// If MXCSR is all that the thread has beyond the XMM registers, this stands for `extended`.
    only_mxcsr: Option<u32>,
    extended: Extended,
}

#[derive(Clone)]
#[repr(C, align(64))]
struct Extended([u8; EXTENDED_STATE_BYTES]);

/// The state whose segments and extended registers are in this process's CPU.
pub(crate) static LOADED: Global<Cell<*mut State>> = Global::new(Cell::new(ptr::null_mut()));
/// Whether the CPU can say which of its registers have their first values.
static TELLS_USE: Global<Cell<bool>> = Global::new(Cell::new(false));

/// One thread's CPU state.
pub struct UserContext(*mut State);

impl UserContext {
    /// The state in which a program starts.
    pub fn new(entry: u64, stack_pointer: u64) -> Self {
        Self(Box::into_raw(Box::new(State {
            registers: Registers { rip: entry, rsp: stack_pointer, ..Registers::default() },
            xmm: INITIAL_XMM,
            kernel_stack_pointer: 0,
            trap: Trap::Tick,
            fs_base: 0,
            segments: Segments::default(),
            only_mxcsr: None,
            extended: Extended::initial(),
        })))
    }

    fn state(&mut self) -> &mut State {
        // SAFETY: `self` owns the allocation. `LOADED` may point at it too, but is
        // followed only by `unload` and during `run`, when this borrow is over.
        unsafe { &mut *self.0 }
    }

    /// The state, with nothing left in the CPU.
    fn whole_state(&mut self) -> &mut State {
        if LOADED.get() == self.0 {
            unload();
        }
        let state = self.state();
        state.spell_out();
        state
    }

    pub fn registers(&mut self) -> &mut Registers {
        &mut self.state().registers
    }

    /// Puts the thread at an instruction, with these flags but for those that tell how it was stopped.
    pub fn stand_at(&mut self, address: u64, flags: u64) {
        let registers = self.registers();
        (registers.rip, registers.rflags) = (address, flags & USER_FLAGS | FIXED_FLAGS);
    }

    /// An exact copy, for a new thread.
    pub fn duplicate(&mut self) -> Self {
        Self(Box::into_raw(Box::new(self.whole_state().clone())))
    }

    pub fn fs_base(&mut self) -> u64 {
        self.whole_state().fs_base
    }

    pub fn gs_base(&mut self) -> u64 {
        self.whole_state().segments.gs_base
    }

    /// Returns false for an address outside the lower half.
    pub fn set_fs_base(&mut self, address: u64) -> bool {
        set_base(&mut self.whole_state().fs_base, address)
    }

    /// Likewise.
    pub fn set_gs_base(&mut self, address: u64) -> bool {
        set_base(&mut self.whole_state().segments.gs_base, address)
    }

    /// The floating-point and vector registers as a standard XSAVE area, for a signal frame.
    ///
    /// The same values give the same bytes on any host. A CPU's own also tell of its model, and of when the host last
    /// switched tasks: in the header, in the mask of MXCSR, and in the addresses of the last x87 instruction.
    pub fn extended_state(&mut self) -> [u8; EXTENDED_STATE_BYTES] {
        let state = self.whole_state();
        let (saved, mut area) = (&state.extended.0, Extended::initial().0);
        let mut features = u64::read_from_prefix(&saved[HEADER_AT..]).expect("the area has a header").0;
        if saved[AVX_END..].iter().fold(0, |any, byte| any | byte) == 0 {
            features &= OFFERED_FEATURES;
        }
        let x87_registers = (32..XMM_AT).step_by(16).map(|at| (0b1, at..at + 10));
        let parts = [(0b1, 0..5), (0b100, AVX_AT..AVX_END), (!OFFERED_FEATURES, AVX_END..EXTENDED_STATE_BYTES)];
        for (_, part) in x87_registers.chain(parts).filter(|(bits, _)| features & bits != 0) {
            area[part.clone()].copy_from_slice(&saved[part]);
        }
        area[MXCSR_AT..][..2].copy_from_slice(&saved[MXCSR_AT..][..2]);
        area[MXCSR_AT + 4..][..2].fill(0xff);
        area[XMM_AT..][..256].copy_from_slice(state.xmm.as_bytes());
        area[HEADER_AT..][..8].copy_from_slice(&(features | OFFERED_FEATURES).to_le_bytes());
        area
    }

    /// Loads what [`extended_state`](Self::extended_state) gave. Bits that would fault are cleared.
    pub fn set_extended_state(&mut self, area: &[u8; EXTENDED_STATE_BYTES]) {
        let state = self.whole_state();
        state.xmm.as_mut_bytes().copy_from_slice(&area[XMM_AT..][..256]);
        let own = &mut state.extended.0;
        *own = *area;
        own[MXCSR_AT + 2..][..2].fill(0);
        for (byte, allowed) in own[HEADER_AT..].iter_mut().zip(extended_features(false).to_le_bytes()) {
            *byte &= allowed;
        }
        own[HEADER_AT + 8..][..56].fill(0);
    }

    /// Gives the floating-point and vector registers their first values, as a signal handler expects.
    pub fn reset_extended_state(&mut self) {
        let state = self.whole_state();
        (state.xmm, state.extended) = (INITIAL_XMM, Extended::initial());
    }

    /// Runs the program in the current space until it traps.
    #[inline]
    pub fn run(&mut self) -> Trap {
        if LOADED.get() != self.0 {
            self.load();
        }
        let state = self.state();
        let registers = &mut state.registers;
        // A jump to a non-canonical address would fault in the kernel, so let it fault in the program.
        if registers.rip >> 47 != 0 {
            registers.rip = layout::GUEST_END as u64;
        }
        // After a system call, two registers are free to carry the return, and a jump will do.
        let by_jump =
            registers.rcx == registers.rip && registers.r11 == registers.rflags && registers.rflags & TRAP_FLAG == 0;
        registers.rflags = registers.rflags & USER_FLAGS | FIXED_FLAGS;
        state.trap = Trap::DirectCall;
        // SAFETY: this state is the loaded one, so each way back into the kernel finds its stack pointer.
        unsafe { call_by_jumps!(enter_program, in("rdi") self.0, in("esi") u32::from(by_jump)) };
        let state = self.state();
        match state.trap {
            Trap::DirectCall if state.registers.rip == crate::vdso::paid_address() => Trap::Reading,
            Trap::DirectCall if state.registers.rip >> READER_LENGTH_SHIFT != 0 => state.registers.leave_reader_stub(),
            trap => trap,
        }
    }

    fn load(&mut self) {
        let is_clean = unload();
        let state = self.state();
        state.segments.load();
        // SAFETY: the base is canonical. The area is aligned, and it and MXCSR came from the CPU, `Extended::initial` or
        // `set_extended_state`. The kernel uses neither FS nor floating point, and XMM is declared clobbered.
        unsafe {
            asm!("wrfsbase {}", in(reg) state.fs_base, options(nomem, nostack));
            if let (Some(mxcsr), true) = (&state.only_mxcsr, is_clean) {
                asm!("ldmxcsr [{}]", in(reg) mxcsr, options(readonly, nostack));
            } else {
                state.spell_out();
                asm!("xrstor64 [{}]", in(reg) &raw const state.extended, in("eax") EXTENDED_MASK, in("edx") 0,
                    clobber_abi("C"), options(nostack));
            }
        }
        LOADED.set(self.0);
    }
}

fn set_base(base: &mut u64, address: u64) -> bool {
    let valid = address < layout::GUEST_END as u64;
    if valid {
        *base = address;
    }
    valid
}

impl State {
    /// Brings `extended` up to date. Nothing reads the parts that its header leaves out.
    fn spell_out(&mut self) {
        if let Some(mxcsr) = self.only_mxcsr.take() {
            self.extended.0[MXCSR_AT..][..4].copy_from_slice(&mxcsr.to_le_bytes());
            self.extended.0[HEADER_AT..][..8].fill(0);
        }
    }
}

impl Drop for UserContext {
    fn drop(&mut self) {
        if LOADED.get() == self.0 {
            LOADED.set(ptr::null_mut());
        }
        // SAFETY: it came from `Box::into_raw`, and the only other pointer to it is now gone.
        drop(unsafe { Box::from_raw(self.0) });
    }
}

impl Extended {
    /// With a zero header XRSTOR resets each part, but it still loads MXCSR.
    fn initial() -> Self {
        let mut area = [0; EXTENDED_STATE_BYTES];
        area[..2].copy_from_slice(&0x037f_u16.to_le_bytes());
        area[MXCSR_AT..][..2].copy_from_slice(&0x1f80_u16.to_le_bytes());
        Self(area)
    }
}

/// The parts of an XSAVE area that this CPU has, or with `in_use` those that have left their first values.
#[inline]
fn extended_features(in_use: bool) -> u64 {
    let features: u32;
    // SAFETY: it only reads a register. The first exists wherever XSAVE does, and the second if `TELLS_USE`.
    unsafe {
        asm!("xgetbv", in("ecx") u32::from(in_use && TELLS_USE.get()), out("eax") features, out("edx") _,
            options(nomem, nostack));
    }
    u64::from(features & EXTENDED_MASK)
}

/// Call it before `cpuid` traps.
#[cfg(feature = "runtime")]
pub(crate) fn identify() {
    TELLS_USE.set(core::arch::x86_64::__cpuid_count(0xd, 1).eax & 0b100 != 0);
}

/// Moves the loaded thread's remaining registers from the CPU to its state. Returns whether MXCSR was all, as it is for
/// most threads that wait. XSAVE and XRSTOR would then be most of the cost of a switch.
#[inline]
pub(crate) fn unload() -> bool {
    let (state, is_clean) = (LOADED.replace(ptr::null_mut()), extended_features(true) & !SSE_FEATURE == 0);
    // SAFETY: a context clears `LOADED` before it frees its state, and the area is aligned and large enough.
    unsafe {
        if let Some(state) = state.as_mut() {
            asm!("rdfsbase {}", out(reg) state.fs_base, options(nomem, nostack));
            state.segments = Segments::in_cpu();
            if is_clean {
                asm!("stmxcsr [{}]", in(reg) state.only_mxcsr.insert(0), options(nostack));
            } else {
                state.only_mxcsr = None;
                asm!("xsave64 [{}]", in(reg) &raw mut state.extended, in("eax") EXTENDED_MASK, in("edx") 0, options(nostack));
            }
        }
    }
    is_clean
}

/// Where a patched call site jumps, with the address to return to in `rcx`.
pub fn direct_entry_address() -> u64 {
    direct_entry as *const () as u64
}

/// A reader's stub enters as a call does, with the reader's address to return to, and its length this far up in that.
const READER_LENGTH_SHIFT: u32 = 56;

/// Code that faults as the `rdtsc` or `rdtscp` at `site` would, but without the host. It uses the two registers that those set.
pub fn reader_stub(site: usize, len: usize) -> Vec<u8> {
    let (from, entry) = ((site | len << READER_LENGTH_SHIFT).to_le_bytes(), direct_entry_address().to_le_bytes());
    // mov rax, rcx; mov rdx, r11; movabs rcx, from; movabs r11, entry; jmp r11
    [&[0x48, 0x89, 0xc8, 0x4c, 0x89, 0xda, 0x48, 0xb9], &from, &[0x49, 0xbb][..], &entry, &[0x41, 0xff, 0xe3]].concat()
}

impl Registers {
    #[cold]
    fn leave_reader_stub(&mut self) -> Trap {
        let len = self.rip >> READER_LENGTH_SHIFT;
        (self.rcx, self.r11, self.rip) = (self.rax, self.rdx, self.rip - (len << READER_LENGTH_SHIFT));
        let code = SI_KERNEL as i32;
        Trap::Fault(Fault { signal: SIGSEGV, code, address: 0, trap_number: Fault::READER_STUB, error_code: len })
    }
}

/// Repeats `$line` for each register that a system call leaves alone, with `\r` its name and `at` its offset.
macro_rules! each_kept_register {
    ($line:literal) => {
        concat!(
            ".set at, 0\n.irp r, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax\n",
            ".ifnc \\r, r11\n",
            $line,
            "\n.endif\n.set at, at + 8\n.endr"
        )
    };
}

#[unsafe(naked)]
#[unsafe(link_section = ".text.hot")]
unsafe extern "C" fn enter_program(state: *mut State, by_jump: bool) {
    naked_asm!(
        "mov r11, rdi; mov [r11 + {kernel_sp}], rsp",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        "movaps xmm\\n, [r11 + {xmm} + 16 * \\n]",
        ".endr",
        "test sil, sil",
        each_kept_register!("mov \\r, [r11 + at]"),
        "jz 2f",
        "mov rcx, [r11 + {rip}]; push qword ptr [r11 + {rflags}]; popfq",
        "mov rsp, [r11 + {rsp}]; mov r11, [r11 + {rflags}]; jmp rcx",
        "2: mov ecx, ss; push rcx; push qword ptr [r11 + {rsp}]; push qword ptr [r11 + {rflags}]",
        "mov ecx, cs; push rcx; push qword ptr [r11 + {rip}]",
        "mov rcx, [r11 + {rcx}]; mov r11, [r11 + {r11}]; iretq",
        kernel_sp = const offset_of!(State, kernel_stack_pointer),
        xmm = const offset_of!(State, xmm),
        rip = const offset_of!(Registers, rip),
        rsp = const offset_of!(Registers, rsp),
        rflags = const offset_of!(Registers, rflags),
        rcx = const offset_of!(Registers, rcx),
        r11 = const offset_of!(Registers, r11),
    )
}

/// Does what `syscall` does, without the host. It never touches the program's stack.
#[unsafe(naked)]
#[unsafe(link_section = ".text.hot")]
pub(crate) unsafe extern "C" fn direct_entry() {
    naked_asm!(
        "mov r11, [rip + {loaded}]",
        each_kept_register!("mov [r11 + at], \\r"),
        "mov [r11 + {rcx}], rcx; mov [r11 + {rip}], rcx; mov [r11 + {rsp}], rsp",
        "mov rsp, [r11 + {kernel_sp}]",
        "pushfq; pop rax; mov [r11 + {rflags}], rax; mov [r11 + {r11}], rax",
        "test eax, {harmful}; jz {leave}",
        "push {fixed}; popfq; jmp {leave}",
        harmful = const HARMFUL_FLAGS,
        fixed = const FIXED_FLAGS,
        loaded = sym LOADED,
        leave = sym leave_program,
        kernel_sp = const offset_of!(State, kernel_stack_pointer),
        rip = const offset_of!(Registers, rip),
        rsp = const offset_of!(Registers, rsp),
        rflags = const offset_of!(Registers, rflags),
        rcx = const offset_of!(Registers, rcx),
        r11 = const offset_of!(Registers, r11),
    )
}

/// Saves the XMM registers in the state at `r11`, and returns from its `enter_program`.
#[unsafe(naked)]
#[unsafe(link_section = ".text.hot")]
pub(crate) unsafe extern "C" fn leave_program() {
    naked_asm!(
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        "movaps [r11 + {xmm} + 16 * \\n], xmm\\n",
        ".endr",
        "mov rsp, [r11 + {kernel_sp}]",
        "pop rax; jmp rax",
        kernel_sp = const offset_of!(State, kernel_stack_pointer),
        xmm = const offset_of!(State, xmm),
    )
}
