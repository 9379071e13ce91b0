# A call into the vsyscall page failed the cluster

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A child that called `time` there, as old static programs do, ended its member.
- **Cause:** The host serves that page as a system call under seccomp, and the filter killed the process.
- **Fix:** The filter traps those three calls, and the handler sends the program on to the vDSO. So does the fault that a host without the page gives, which was not run.
- **Test:** `memory_wild.c`.
- **Cost:** None measured.
