# A path's stall passed without holding anything

**Found by** a run in which `cp` and `sendfile` were the only writers of a stalled folder. They took 5 ms and 0.06 ms under a stall of 8 s, and the run passed. No release had this.

**Cause.** A write from a kernel buffer may not wait, so it was not held. It still told the agent that it had met the fault.
In the same way, a request that one path's stall held counted for the faults of every other path above its file, though those could end before it went on.

**Fix.** A request counts only for the faults that can act on it. `sendfile`, `splice` and `copy_file_range` wait out stalls before they write, and any other such write meets no path that is stalled.
A request meets other faults only once no stall holds it.

**Test.** `a_paths_stall_holds_copies_that_the_kernel_makes` and `a_fault_that_begins_and_ends_beneath_another_paths_stall_is_no_pass`.
