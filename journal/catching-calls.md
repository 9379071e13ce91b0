# How system calls are caught

**Problem.** Syscall user dispatch turns every call into a host signal. That is exact, and works for any program, but seven
etcd members make some three million calls in an episode.

| option | `getppid` | etcd | Sentinel |
|---|---|---|---|
| plain Linux, for scale | 104 ns | | |
| a signal for every call, left by a jump in place of `sigreturn` (87b636a) | 862 ns | 13.6, 14.3 s | 2.3, 2.5 s |
| busy sites patched to jump into the kernel (554bc94) | 51 ns | 10.3, 11.1 s | 2.0, 2.1 s |

Both rows were measured at 5c6ab46, with patching switched off for the first: two runs each, all at once on separate cores
of a loaded 32-vCPU Xeon VM. The leases episode showed no difference.

**Choice.** Patch a site after its seventh signal, and keep signals for all that cannot be patched. A patch costs two `mprotect`
calls and a copied page, which is about what those signals cost, so start-up code that calls once is left alone.

**Which bytes to change.** `syscall` has two bytes and a jump needs five, so a neighbour must go. The danger is a thread
that is blocked at the site, a signal frame that points at it, or a branch into the neighbour.

| considered | why not, or why |
|---|---|
| Disassemble each file and rewrite it at load. | It costs start-up time for every program, and data in code makes it unsafe. |
| Map page zero and use the two-byte `call rax`. | It needs root, and hides null pointers. |
| A short jump to padding nearby. | It needs a decoder to be sure that the padding is padding. |
| Replace the `mov eax, N` before the call. | **Used.** The `syscall` stays, so restarts and branches to it still work. The trapped number must equal the immediate, which is strong evidence that the bytes are that instruction. |
| Replace the `syscall` and the `cmp rax, N` after it. | **Used** for glibc's `read` and Go's `Syscall6`. An `int3` stands where the `cmp` began, and the kernel sends a thread that is to resume there to the moved copy. Signal frames still show the true address. |

**What makes the patched path cheap.** The kernel has no thread-local storage and uses only SSE2. So a call saves the integer and XMM
registers, and leaves FS and the wide vector state in the CPU until another thread runs.

**Wrong guess.** Looking for that `int3` on every return seemed free. It reads the program's code as data, which is one more
page to miss on after each context switch. A 256-entry filter now skips most of those reads. Its gain was within the noise.
