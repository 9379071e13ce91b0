# An `up` that was started during its restore lost every team's token

**Found by** a model, the tester of the operator's tools.

**How it showed.** `up` refused the halted store, the restore was run again and exited with 0, and every team's token then got 401.

**Cause.** `up` drew a token where it found none. The restore copied the backup's only at its end, and kept any that was there.

**Fix.** A restore puts a missing token in place first. It takes that away again if it refuses the place or the backup. Until it has ended or `up` has served, a file beside the token lets the next restore replace that.

**Test.** `the_token_is_in_place_before_a_restore_can_be_cut_short`.

**What failed.** A model that tested this fix found that its first version left a damaged backup's token, which the next restore kept. The test is `a_restore_that_does_not_end_leaves_no_token_in_the_way_of_the_next`.
