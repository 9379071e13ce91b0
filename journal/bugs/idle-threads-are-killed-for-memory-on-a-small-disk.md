# Thousands of idle threads are killed for memory

- **Found by:** A tester, a model.
- **How it shows:** A process with thousands of idle threads is killed for memory while it uses a sixth of its `memory`, since each thread counts with all 128 KiB of the guest kernel's stack for it, which it has hardly touched. The last release passes.
- **Cause:** In crates/guest/kernel/src/process/memory.rs:46 (kernel_excess_bytes) goes by what the heap has given out, which includes each whole stack (crates/guest/platform/src/fiber.rs:14). Read. That it is judged only since the limit moved into the kernel (cgroup/memory/mod.rs, measured_bytes) is inferred from the last release's pass.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a thread must count for about what Linux charges for it, or what it really takes, whatever the member's `disk`. Emptied pipes count with their whole capacity too: 1,500 of 1 MiB got a process of 5 MiB killed, also in the last release.
- **Test:** [its reproducer](../../reproducers/open/idle-threads-are-killed-for-memory-on-a-small-disk.sh).
