# `shrink` exited 0 with another failure

**Found by** a model that tested trunks. A run that could not be replayed failed otherwise when it was run again, and that was shrunk.

**Cause.** The failure that it was given never reached the farm.

**Fix.** With no recording, the command sends the record as a retry does, and only the same failure counts. A try that fails in a new way is
now a finding of a search, or is counted. Output that cannot be read is an error, where it used to give other last words.

**Test.** `a_shrink_accepts_only_the_failure_that_it_was_given`, `a_failure_that_only_a_try_shows_is_a_finding` and
`output_that_cannot_be_read_is_not_taken_for_none`.

**Cost.** A shrink's submission may have `retry`, and a search's status has `other_failed_tries`.
