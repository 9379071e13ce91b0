# A `vfork` child's raised stack limit stayed with its parent

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A parent with a limit of 8 MiB could use 64 MiB of stack, once its child had raised its own limit to that.
- **Cause:** A shared stack follows the highest limit of its users, but nothing looked again when one left.
- **Fix:** The parent looks again when its `vfork` returns. A child without `CLONE_VFORK` has [its own fix](clone-child-enlarges-its-parents-stack.md).
- **Test:** `or_raises_it` in `memory_stack_limits.c`.
- **Cost:** A pass over the processes for each `vfork`. Not measured.
