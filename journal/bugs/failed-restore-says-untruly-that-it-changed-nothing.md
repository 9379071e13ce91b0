# A restore that failed on a damaged log said untruly that it had changed nothing

**Found by** a model, by reading. Another then showed it with separate processes.

**How it showed.** An entry was spoilt, and S3 refused the restore's copies. The entry was then put back, and the farm stayed down. The tester of the operator's tools found the same, and that `--as-it-is` then dropped all later work.

**Cause.** What is left of a damaged log first begins a halted epoch. The undoing left that in place, and its writer could trim the old entries away.

**Fix.** The undoing trims nothing, and deletes the epoch that it began.

**Test.** `a_restore_that_says_that_it_changed_nothing_leaves_a_damaged_log_to_be_mended` fails each request in turn.
