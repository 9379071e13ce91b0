//! Kernel stacks. They are in the arena, so a fiber may go on in another host process.

use crate::Global;
use alloc::{boxed::Box, vec::Vec};
use core::{
    arch::{
        naked_asm,
        x86_64::{_MM_HINT_T0, _mm_prefetch},
    },
    cell::{Cell, RefCell},
    mem::{ManuallyDrop, MaybeUninit},
};

const STACK_WORDS: usize = (128 << 10) / 8;
/// Sits at the low end of a stack. A guard page would have to be set in every process.
const CANARY: usize = 0x6c6f_636b_7374_6570;

type Stack = Box<[MaybeUninit<usize>]>;
type Body = Box<dyn FnOnce()>;

/// Reused first, since their pages are already in memory.
static SPARE_STACKS: Global<RefCell<Vec<Stack>>> = Global::new(RefCell::new(Vec::new()));
/// The stack pointer of whichever side is not running: the fiber's caller, or the fiber that just suspended.
static OTHER_SIDE: Global<Cell<usize>> = Global::new(Cell::new(0));
static RUNNING: Global<Cell<bool>> = Global::new(Cell::new(false));
static FINISHED: Global<Cell<bool>> = Global::new(Cell::new(false));
static STARTING: Global<Cell<Option<Body>>> = Global::new(Cell::new(None));

/// Calls code that keeps no register, and that comes back by popping an address and jumping there. A `call` or a `ret`
/// with no partner on its own stack would make the CPU mispredict the returns after it.
macro_rules! call_by_jumps {
    ($code:path, $($arguments:tt)*) => {
        core::arch::asm!("push rbp; push rbx; lea rax, [rip + 2f]; push rax; jmp {}", "2: pop rbx; pop rbp", sym $code,
            $($arguments)*, out("r12") _, out("r13") _, out("r14") _, out("r15") _, clobber_abi("C"))
    };
}
pub(crate) use call_by_jumps;

/// A function that can [`suspend`] in mid-call. Dropping an unfinished one leaks its stack.
pub struct Fiber {
    stack: ManuallyDrop<Stack>,
    stack_pointer: usize,
    body: Option<Body>,
    finished: bool,
}

impl Fiber {
    pub fn new(body: impl FnOnce() + 'static) -> Self {
        let spare = SPARE_STACKS.borrow_mut().pop();
        let mut stack = spare.unwrap_or_else(|| Box::new_uninit_slice(STACK_WORDS));
        stack[0].write(CANARY);
        // `swap_stacks` pops the address of `start` and jumps there, which
        // must find the stack as a call leaves it: 8 bytes off a multiple of 16.
        let top = STACK_WORDS - 2 - (stack.as_ptr() as usize / 8) % 2;
        stack[top].write(start as *const () as usize);
        stack[top + 1].write(0);
        let stack_pointer = stack[top].as_mut_ptr() as usize;
        Self { stack: ManuallyDrop::new(stack), stack_pointer, body: Some(Box::new(body)), finished: false }
    }

    /// Runs the fiber until it suspends or ends, and returns whether it ended. Fibers do not nest.
    #[inline]
    pub fn resume(&mut self) -> bool {
        assert!(!self.finished && !RUNNING.replace(true), "this fiber cannot be resumed now");
        if self.body.is_some() {
            STARTING.set(self.body.take());
        }
        OTHER_SIDE.set(self.stack_pointer);
        // Both ends of the stack are cold, and so their misses overlap.
        // SAFETY: it is only a hint.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(self.stack.as_ptr().cast()) };
        // SAFETY: the pointer is a frame that `new` or `suspend` left on a stack that `self` owns,
        // and the assertion rules out a finished fiber and one that is already running.
        unsafe { call_by_jumps!(swap_stacks, in("rdi") OTHER_SIDE.as_ptr()) };
        RUNNING.set(false);
        self.stack_pointer = OTHER_SIDE.get();
        self.finished = FINISHED.replace(false);
        // SAFETY: `new` wrote this word.
        assert!(unsafe { self.stack[0].as_ptr().read_volatile() } == CANARY, "a kernel stack overflowed");
        self.finished
    }
}

impl Drop for Fiber {
    fn drop(&mut self) {
        if self.finished || self.body.is_some() {
            // SAFETY: no frame lives on the stack, and the field is not used again.
            SPARE_STACKS.borrow_mut().push(unsafe { ManuallyDrop::take(&mut self.stack) });
        }
    }
}

/// Returns from the current [`Fiber::resume`].
#[inline]
pub fn suspend() {
    assert!(RUNNING.get(), "only a fiber can block");
    // SAFETY: a fiber is running, so the other side is the frame that its `resume` left.
    unsafe { call_by_jumps!(swap_stacks, in("rdi") OTHER_SIDE.as_ptr()) };
}

extern "C" fn start() {
    if let Some(body) = STARTING.take() {
        body();
    }
    FINISHED.set(true);
    suspend();
}

/// Exchanges the stack pointer with `*other`.
#[unsafe(naked)]
#[unsafe(link_section = ".text.hot")]
unsafe extern "C" fn swap_stacks(other: *mut usize) {
    naked_asm!("mov rax, [rdi]; mov [rdi], rsp; mov rsp, rax", "pop rax; jmp rax")
}
