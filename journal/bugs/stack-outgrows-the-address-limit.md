# The first stack's growth ignored other mappings under `RLIMIT_AS`

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A program whose mappings left 1 MiB of its limit on addresses could still take 4 MiB more of stack. Linux gives it `SIGSEGV`.
- **Cause:** The stack is mapped whole, up to the lower of its two limits, so its growth is no event that the kernel sees.
- **Fix:** Under a limit on addresses, `exec`, `mmap`, `munmap`, `mremap`, `brk`, `shmat` and `shmdt` give the stack what the other mappings leave. Its parts are marked, so that it takes back
  nothing that a program has mapped there. It grows back as far as the next mapping, such as a runtime's guard page, where it used to refuse altogether.
- **Test:** `other_mappings_take_its_room_and_give_it_back` and `it_grows_back_to_what_a_program_has_put_in_its_way` in `memory_stack_limits.c`.
- **Cost:** Within the stack's size of the limit, each such call looks at the stack's pages and changes a mapping on the host, off the clock. Not measured.
- **Still kinder than Linux:** The stack always has 256 KiB. A mapping that grows down by faults, or the page of an `io_setup`, counts from the next such call.
- **Not tried:** To grow it by faults, which would change mappings in the middle of bursts. A replay's undoing does not allow for that.
