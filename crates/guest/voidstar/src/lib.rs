//! `libvoidstar.so`, which each of Antithesis's SDKs looks for first.
//!
//! Without it an SDK may buffer its lines, and draws from a generator that a fork copies. The kernel's build script makes
//! the library with `--cfg shared`. It needs no C library, so it loads into a program of any image.

#![no_std]
#![cfg_attr(program, no_main)]

/// The kernel takes `tuxcall`, which Linux never had, as a line of JSON if this is its first argument.
pub const REPORT_KEY: u64 = u64::from_le_bytes(*b"voidstar");

/// With this one, its second is text: how many seconds the cluster is to go without faults.
pub const QUIET_KEY: u64 = u64::from_le_bytes(*b"nofaults");

/// With this one, its second is where to put a random number.
pub const RANDOM_KEY: u64 = u64::from_le_bytes(*b"randomly");
/// With this one, it gives a descriptor of the memory in which edges are counted.
pub const MAP_KEY: u64 = u64::from_le_bytes(*b"coverage");
/// With this one, it takes a module's count of edges, and the name of its symbols or else the address of its guards.
pub const MODULE_KEY: u64 = u64::from_le_bytes(*b"a module");

/// That memory has the length of the log, a count for each edge, and the log. An entry of that has an edge in its low 24 bits,
/// the level that its count has reached in the next 8, and how far its code is from its guard in the high 32.
pub const COUNTS_OFFSET: u64 = 8;
pub const MAX_EDGES: u64 = 1 << 23;
pub const LOG_OFFSET: u64 = COUNTS_OFFSET + MAX_EDGES;
pub const MAX_HITS_LOGGED: u64 = 1 << 21;
pub const MAP_BYTES: u64 = LOG_OFFSET + 8 * MAX_HITS_LOGGED;

#[cfg(any(shared, clippy))]
mod coverage;
#[cfg(program)]
mod stop_faults;

#[cfg(any(shared, clippy))]
mod exports {
    use core::{arch::asm, mem::MaybeUninit};

    pub const TUXCALL: u64 = 184;
    const EXIT_GROUP: u64 = 231;

    /// # Safety
    /// Whatever the call writes to must be free for that.
    pub unsafe fn call<const COUNT: usize>(number: u64, given: [u64; COUNT]) -> i64 {
        let (argument, mut result) = (|nth: usize| given.get(nth).copied().unwrap_or(0), number.cast_signed());
        // SAFETY: `syscall` changes only these registers, and the memory that the caller answers for.
        unsafe {
            asm!("syscall", inout("rax") result, in("rdi") argument(0), in("rsi") argument(1), in("rdx") argument(2),
                in("r10") argument(3), in("r8") argument(4), in("r9") argument(5),
                out("rcx") _, out("r11") _, options(nostack));
        }
        result
    }

    /// It takes no descriptor, so it works in a program that has none left or has changed its root.
    #[unsafe(no_mangle)]
    extern "C" fn fuzz_json_data(line: *const u8, len: usize) {
        // SAFETY: the kernel only reads the line, and gives an error for a bad address.
        unsafe { call(TUXCALL, [super::REPORT_KEY, line as u64, len as u64]) };
    }

    #[unsafe(no_mangle)]
    extern "C" fn fuzz_get_random() -> u64 {
        let mut number = MaybeUninit::<u64>::zeroed();
        // SAFETY: the call writes at most the eight bytes of `number`, and any bytes make a `u64`.
        unsafe {
            call(TUXCALL, [super::RANDOM_KEY, number.as_mut_ptr() as u64]);
            number.assume_init()
        }
    }

    #[unsafe(no_mangle)]
    extern "C" fn fuzz_getchar() -> i32 {
        (fuzz_get_random() as u8).into()
    }

    #[unsafe(no_mangle)]
    extern "C" fn fuzz_coin_flip() -> bool {
        fuzz_get_random() & 1 == 1
    }

    /// Ends the process, with no clean-up.
    #[unsafe(no_mangle)]
    extern "C" fn fuzz_exit(code: i32) {
        // SAFETY: the call writes nothing.
        unsafe { call(EXIT_GROUP, [code as u64]) };
    }

    /// The SDKs insist on these. Nothing is buffered.
    macro_rules! give_zero {
        ($($name:ident)*) => {$(
            #[unsafe(no_mangle)]
            extern "C" fn $name() -> u64 {
                0
            }
        )*};
    }

    give_zero!(fuzz_flush);
    // The rest of what the published placeholder has, since programs are linked against that. The SDKs ask for the functions of
    // later versions of the interface only if they are there.
    give_zero!(__sanitizer_cov_pcs_init fuzz_getblob);
    give_zero!(fuzz_set_source_name fuzz_set_source_container fuzz_set_source_extra_data fuzz_set_source_pid);
    give_zero!(fuzz_info_message fuzz_info_data fuzz_error_message fuzz_error_data);
    give_zero!(fuzz_bytes fuzz_png fuzz_kv32_pairs fuzz_putchar);
}

#[cfg(any(shared, program))]
#[panic_handler]
fn never(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
