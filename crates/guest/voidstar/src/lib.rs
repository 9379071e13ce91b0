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

#[cfg(program)]
mod stop_faults;

#[cfg(any(shared, clippy))]
mod exports {
    use core::{arch::asm, mem::MaybeUninit};

    const TUXCALL: u64 = 184;
    const EXIT_GROUP: u64 = 231;
    const GETRANDOM: u64 = 318;

    /// # Safety
    /// Whatever the call writes to must be free for that.
    unsafe fn call(number: u64, [first, second, third]: [u64; 3]) {
        // SAFETY: `syscall` changes only these registers, and the memory that the caller answers for.
        unsafe {
            asm!("syscall", inout("rax") number => _, in("rdi") first, in("rsi") second, in("rdx") third,
                out("rcx") _, out("r11") _, options(nostack));
        }
    }

    /// It takes no descriptor, so it works in a program that has none left or has changed its root.
    #[unsafe(no_mangle)]
    extern "C" fn fuzz_json_data(line: *const u8, len: usize) {
        // SAFETY: the kernel only reads the line, and gives an error for a bad address.
        unsafe { call(TUXCALL, [super::REPORT_KEY, line as u64, len as u64]) }
    }

    #[unsafe(no_mangle)]
    extern "C" fn fuzz_get_random() -> u64 {
        let mut number = MaybeUninit::<u64>::zeroed();
        // SAFETY: the call writes at most the eight bytes of `number`, and any bytes make a `u64`.
        unsafe {
            call(GETRANDOM, [number.as_mut_ptr() as u64, 8, 0]);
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
        unsafe { call(EXIT_GROUP, [code as u64, 0, 0]) }
    }

    /// The SDKs insist on these. Nothing is buffered, and zero asks instrumented code to report no more coverage.
    macro_rules! give_zero {
        ($($name:ident)*) => {$(
            #[unsafe(no_mangle)]
            extern "C" fn $name() -> u64 {
                0
            }
        )*};
    }

    give_zero!(fuzz_flush init_coverage_module notify_coverage);
    // The C++ header looks this one up, and complains without it.
    give_zero!(__sanitizer_cov_trace_pc_guard_internal);
    // The rest of what the published placeholder has, since programs are linked against that. The SDKs ask for the functions of
    // later versions of the interface only if they are there.
    give_zero!(__sanitizer_cov_trace_pc_guard_init __sanitizer_cov_trace_pc_guard __sanitizer_cov_pcs_init fuzz_getblob);
    give_zero!(fuzz_set_source_name fuzz_set_source_container fuzz_set_source_extra_data fuzz_set_source_pid);
    give_zero!(fuzz_info_message fuzz_info_data fuzz_error_message fuzz_error_data);
    give_zero!(fuzz_bytes fuzz_png fuzz_kv32_pairs fuzz_putchar);
}

#[cfg(any(shared, program))]
#[panic_handler]
fn never(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
