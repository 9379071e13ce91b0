# `retry` said `fixed` though a later fault of the file still failed

- **Found by:** A model that tested [a fix to `retry` that was undone](retry-of-a-failure-before-the-fork-never-heals.md). It is older than that fix.
- **How it showed:** A file fills a disk for 8 s, and later for 30 s. The driver's patience went from 5 s to 12 s. `run` then failed at the second fault, but `retry` said `fixed`.
- **Cause:** `retry` aims only the faults that began before the failure. It skipped the run of the file's plan as written, since the failure's episode had that plan.
- **Fix:** It skips that run only if all of the plan's faults had begun. That costs such a retry as many more runs as one of a shrunk failure has.
- **Test:** `findings::faults_that_came_after_a_failure_are_retried_too`. Its episode gave `fixed` before the fix.
