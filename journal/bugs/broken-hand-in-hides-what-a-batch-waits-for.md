# A hand-in that its agent broke off hid what the batch waited for

**Found by** `a_batch_waits_for_a_disk_that_takes_no_writes`, which failed once on crowded cores. The same steps showed it in 7 of 24 runs of the code before the new placing, and 2 of 24 after.

**Cause.** A body that breaks off and a store that is away are both `Unavailable`. The batch said that its results were not yet stored until some were, and its only host had no disk.

**Fix.** An error of the body is not noted as the store's.

**Test.** `a_hand_in_that_its_agent_breaks_off_does_not_hide_what_the_batch_waits_for`.
