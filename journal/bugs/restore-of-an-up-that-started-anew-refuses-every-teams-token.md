# A restore of an `up` that had started anew refused every team's token

**Found by** a model, the tester of the fixes to the store and the guards. `restore` exited with 0, and `token list` was empty.

**Cause.** The restore kept any token file that was there, also that of the idle farm that it gave up.

**Fix.** The backup's token replaces that of another farm. The same farm's stays, since it may have been changed after a leak.

**Test.** `a_restore_replaces_the_token_of_a_farm_that_it_gives_up_and_no_other`.

**Cost and limits.** An `up` that is running [starts over](running-up-that-started-anew-refuses-restored-tokens.md). If the restore is killed between its epoch and that copy, the file must be copied by hand.
