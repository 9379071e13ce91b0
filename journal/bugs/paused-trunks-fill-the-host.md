# More trunks booted while branches waited, until the host had no memory

**Found by** the tester of the known bugs, a model.

**How it showed.** Free memory fell to nothing, and the machine stopped answering.

**Cause.** Each new file counted as 32 MiB a member, so its trunk fitted where no branch did.

**Fix.** A host keeps room for one branch, and sheds its youngest clusters, so the script passed already. A fork that was refused once, while memory was being given back, still made its branch `flaky`. That has its own cause now, which never does.

**Test.** `farm_memory::paused_trunks_of_many_prefixes_leave_their_branches_room`, which that had failed now and then. In `farm/placing/tests.rs`: `a_fork_that_fits_at_the_second_try_is_not_flaky`.

**Cost.** None.
