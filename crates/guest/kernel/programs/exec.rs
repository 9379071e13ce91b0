//! `/run/lockstep/exec MEMBER COMMAND...`, which needs no library. The kernel does its work, in `machine/channel/remote.rs`.
#![no_std]
#![no_main]

// exit_group(ioctl(open(path, O_RDONLY), 0))
core::arch::global_asm!(
    r#"
    .globl _start
_start:
    lea rdi, [rip + 2f]; xor esi, esi; mov eax, 2; syscall
    mov edi, eax; mov eax, 16; syscall
    mov edi, eax; mov eax, 231; syscall
2:  .asciz "/run/lockstep/.exec"
    "#
);

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
