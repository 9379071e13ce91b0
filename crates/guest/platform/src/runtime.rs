//! What a C library would supply: the entry point, the allocator and the memory routines.

use crate::{
    copy, counter, cpu,
    heap::Heap,
    host::{self, Result},
    layout, signals, space, timer,
};
use core::arch::{global_asm, naked_asm};
use linux_raw_sys::general::{
    __NR_arch_prctl, __NR_mmap, __NR_munmap, __NR_pwrite64, MAP_ANONYMOUS, MAP_FIXED, MAP_PRIVATE, PROT_EXEC,
    PROT_READ, PROT_WRITE,
};
use linux_raw_sys::prctl::PR_TSC_SIGSEGV;
use lockstep_device::{
    Phase,
    layout::{ARCH_SET_CPUID, ARENA_OFFSET, MEMORY_FD},
};

const HOST_USER_END: usize = 0x7fff_ffff_f000;

#[global_allocator]
pub(crate) static HEAP: Heap = Heap::empty();

/// Names the kernel's main function and its panic handler.
#[macro_export]
macro_rules! entry {
    ($main:path, $panicked:path) => {
        #[unsafe(no_mangle)]
        extern "C" fn lockstep_kernel_main() -> ! {
            $main()
        }

        #[panic_handler]
        fn panic(info: &core::panic::PanicInfo) -> ! {
            $panicked(info)
        }
    };
}

unsafe extern "C" {
    safe fn lockstep_kernel_main() -> !;
}

#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn _start() -> ! {
    naked_asm!(
        "call {prepare}",
        "movabs rsp, {stack}",
        "call {main}",
        prepare = sym prepare,
        stack = const layout::STATICS,
        main = sym main,
    )
}

/// Runs on the stack that the host gave. The exit code is the errno of the step that failed.
extern "C" fn prepare() {
    /// Says whether the memory file holds a kernel that was saved.
    fn steps() -> Result<bool> {
        let mut phase = [0; 4];
        rustix::io::pread(host::fixed_fd(MEMORY_FD), &mut phase[..], 0)?;
        let is_saved = u32::from_ne_bytes(phase) == Phase::Restore as u32;
        let statics = layout::statics();
        let (access, flags) = (PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED);
        let private_bytes = layout::HOME_STACK_TOP - layout::PRIVATE;
        // SAFETY: nothing is mapped at these addresses yet but the statics, which are first saved to
        // the file that replaces them, unless it has a saved kernel's. The heap is claimed once, and leaves out the main stack and the statics.
        unsafe {
            host::call(__NR_mmap, [layout::PRIVATE, private_bytes, access as usize, flags as usize, usize::MAX])?;
            let runnable = (access | PROT_EXEC) as usize;
            host::call(__NR_mmap, [layout::STEP_PAGE, layout::PAGE, runnable, flags as usize, usize::MAX])?;
            if is_saved {
                copy::map_shared_regions()?;
            } else {
                let offset = ARENA_OFFSET as usize + (statics.start - layout::ARENA);
                host::call(__NR_pwrite64, [MEMORY_FD as usize, statics.start, statics.len(), offset])?;
                copy::map_shared_regions()?;
                HEAP.claim(
                    statics.end..layout::SMALL_BLOCKS_END,
                    layout::SMALL_BLOCKS_END..layout::ARENA + layout::ARENA_BYTES,
                )?;
            }
        }
        counter::set_mode(PR_TSC_SIGSEGV);
        cpu::identify();
        // SAFETY: it touches no memory, and the kernel has no other `cpuid`. Where a host refuses, the agent knows.
        let _ = unsafe { host::call(__NR_arch_prctl, [ARCH_SET_CPUID as usize, 0]) };
        signals::install()?;
        signals::arm_dispatch()?;
        timer::create().map(|()| is_saved)
    }
    if steps().unwrap_or_else(|error| host::exit(error.raw_os_error() as usize)) {
        space::resume_saved(drop_hosts_mappings);
    }
}

extern "C" fn main() -> ! {
    drop_hosts_mappings();
    lockstep_kernel_main()
}

extern "C" fn drop_hosts_mappings() {
    // The host's stack and vDSO go, with the host's time in them. A host that has
    // sealed its vDSO refuses, and there the trap on `rdtsc` keeps it useless.
    let above = layout::ARENA + layout::ARENA_BYTES;
    for (start, end) in [(0, layout::GUEST_END), (above, HOST_USER_END)] {
        // SAFETY: the kernel has left that stack, and has nothing else in these ranges.
        let _ = unsafe { host::call(__NR_munmap, [start, end - start]) };
    }
}

// The C library's versions would clobber the vector registers that a trap leaves in the CPU.
// The last two symbols are named by the prebuilt `alloc`, and never reached, since panics abort.
global_asm!(
    r#"
    .pushsection .text.hot, "ax"
    .globl memcpy, memmove, memset, memcmp, bcmp, strlen, _Unwind_Resume, rust_eh_personality
memcpy:
memmove:
    mov rax, rdi
    cmp rdx, 16; jb 4f
    movups xmm0, [rsi]; movups xmm1, [rsi + rdx - 16]
    cmp rdx, 32; jbe 3f
    mov rcx, rdi; sub rcx, rsi; cmp rcx, rdx; jb 2f
    neg rcx; cmp rcx, 64; jb 8f
    cmp rdx, 256; jb 8f
    mov rcx, rdx; rep movsb; ret
8:  lea r8, [rdx - 16]; mov ecx, 16
9:  movups xmm2, [rsi + rcx]; movups [rdi + rcx], xmm2; add rcx, 16; cmp rcx, r8; jb 9b
    jmp 3f
2:  lea rcx, [rdx - 32]
7:  movups xmm2, [rsi + rcx]; movups [rdi + rcx], xmm2; sub rcx, 16; jg 7b
3:  movups [rdi], xmm0; movups [rdi + rdx - 16], xmm1; ret
4:  cmp edx, 8; jb 5f
    mov rcx, [rsi]; mov rsi, [rsi + rdx - 8]; mov [rdi], rcx; mov [rdi + rdx - 8], rsi; ret
5:  cmp edx, 4; jb 6f
    mov ecx, [rsi]; mov esi, [rsi + rdx - 4]; mov [rdi], ecx; mov [rdi + rdx - 4], esi; ret
6:  test edx, edx; jz 2f
    mov r8d, edx; shr r8d, 1
    mov cl, [rsi]; mov r9b, [rsi + r8]; mov sil, [rsi + rdx - 1]
    mov [rdi], cl; mov [rdi + r8], r9b; mov [rdi + rdx - 1], sil
2:  ret

memset:
    lea rax, [rdx - 16]; cmp rax, 240; ja 3f
    movd xmm0, esi; punpcklbw xmm0, xmm0; pshuflw xmm0, xmm0, 0; pshufd xmm0, xmm0, 0
2:  movups [rdi + rax], xmm0; sub rax, 16; jg 2b
    movups [rdi], xmm0; mov rax, rdi; ret
3:  mov r8, rdi; mov eax, esi; mov rcx, rdx; rep stosb; mov rax, r8; ret

memcmp:
bcmp:
    xor ecx, ecx; xor eax, eax
4:  lea r8, [rcx + 8]; cmp r8, rdx; ja 2f
    mov r9, [rdi + rcx]; cmp r9, [rsi + rcx]; jne 2f
    mov rcx, r8; jmp 4b
2:  cmp rcx, rdx; je 3f
    movzx eax, byte ptr [rdi + rcx]; movzx r8d, byte ptr [rsi + rcx]; inc rcx
    sub eax, r8d; jz 2b
3:  ret

strlen:
    mov rax, -1
2:  inc rax; cmp byte ptr [rdi + rax], 0; jne 2b
    ret

_Unwind_Resume:
rust_eh_personality:
    ud2
    .popsection
    "#
);
