# Which holder of a lock was met first differed in a replay

**Found by** a model that tested the guest kernel's latest fixes. `F_GETLK` named another process, and `F_SETLKW` gave `EDEADLK` only in the
run.

**Cause.** Owners were ordered by their descriptor tables' addresses in the kernel's heap.

**Fix.** Tables have counted numbers.

**Test.** `the_first_holder_is_the_one_that_is_named` in `fs_resumed.c`.

**Cost.** None that is known. Speed was not measured.
