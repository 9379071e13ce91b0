# The first stack's growth ignores other mappings under `RLIMIT_AS`

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A program whose mappings leave 1 MiB of its limit on addresses can still take 4 MiB more of stack. Linux gives it `SIGSEGV`.
- **Cause:** The stack is mapped whole, up to the lower of its two limits, so its growth is no event that the kernel sees.
- **Not mended.** To grow it by faults would change mappings in the middle of bursts, which a replay's undoing does not allow for. To resize it at each change of a mapping
  would need a look at its pages each time, and could fail for good where a runtime has put guard pages in it, which would crash a correct program. Neither was tried.
