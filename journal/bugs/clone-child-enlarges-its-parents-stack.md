# A `CLONE_VM` child's raised stack limit counted for its parent

- **Found by:** A model, reading the fix for [`vfork`](vfork-child-enlarges-its-parents-stack.md).
- **How it showed:** A parent with a limit of 8 MiB could use 64 MiB of stack, once a child that ran beside it in its memory had raised its own limit to that.
- **Cause:** The first stack followed the highest limit of all who shared the memory, and only a `vfork` looked again.
- **Fix:** Such a child runs on a stack of its own, so its limits do not count until it execs.
- **Test:** `so_does_one_with_a_stack_of_its_own` in `memory_stack_limits.c`. **Cost:** none known.
