# A handled `SIGSEGV` after a fork spoiled its replay

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A program write-protects a shared mapping and opens each page in its handler, as a collector's barrier does, and then computes beside a timer. It prints nothing of the signal. Its branch passes, `not_replayable` is null, and `replay` exits with 3: it "did not come to the place where its computing was stopped". A program that prints `REG_ERR`, as crash handlers do, differs at that line. A fuzzer of mappings met it in 21 of 30 branches if it printed the code, and in 2 of 30 if not.
- **Cause:** The signal's frame got the host's own error code, whose bit 0 says whether the host had the page mapped. A fork of the member drops such pages on the host and its replay does not, so `REG_ERR` was 6 in the run and 7 in the replay. It stayed on the stack, where the next place's digest covered it.
- **Fix:** The kernel makes that bit from its own regions: a page is present unless it is unmapped, `PROT_NONE` or gives `SIGBUS`.
- **Test:** `replay::a_faults_error_code_is_the_same_in_a_branch_and_its_replay`. Its program does not replay without the fix.
- **Cost:** A protected page that was never used counts as present, where Linux says that it is not.
