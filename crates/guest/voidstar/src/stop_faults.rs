//! The program that `$ANTITHESIS_STOP_FAULTS` names. The kernel's build script makes it with `--cfg program`.

// It hands its one argument to the kernel, and exits with 0 or with the error's number.
core::arch::global_asm!(
    ".globl _start",
    "_start: mov rdi, {key}",
    "mov rsi, [rsp + 16]",
    "mov eax, 184",
    "syscall",
    "neg eax",
    "mov edi, eax",
    "mov eax, 231",
    "syscall",
    key = const crate::QUIET_KEY,
);
