# A member stays over its memory while it idles

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A program takes 8 MiB in a member of 4 MiB, sleeps for 50 minutes and exits with 0, and the episode passes. Python with 65 MiB of data under a cap of 64 MiB (69 MiB resident) passed 1 run of 4, and with 64 MiB 3 of 4.
- **Cause:** `MEASURE_AFTER_NS` (crates/host/agent/src/part/turns/memory_use.rs) counts only the real time that the member runs, at least 10 ms. Nothing measures it before a long warp or the verdict.
- **Fix:** By [one rule for memory](../charging-memory.md), the kernel judges the member's cap before each call.
- **Test:** `memory_kills::a_program_past_its_members_memory_is_killed_whatever_it_does_next`.
