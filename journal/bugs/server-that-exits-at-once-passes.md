# A Compose run passed whose servers had exited at once

- **Found by:** A model that reviewed [the ledger's](../ledger.md) one exception, by which a run passes if all its services exit by themselves.
- **How it showed:** A server that went into the background, exited with 0 at its start or on a fault's `HUP`, or failed under `may_crash` counted as a test that had run. So it did with a `duration` of the user's own, which then never ran.
- **Cause:** Any exit that was no fault's counted.
- **Fix:** Only jobs count. All services must be such, unless with a `duration` [a job may have told its server to stop](init-job-excuses-a-dead-server.md).
- **What failed:** We first took every service with a health check for a server. A sound set-up has a job with one, which ends after a minute. Now it must only outlast that check's first result.
- **Not covered:** A server with no ports and no health check that exits with 0 and leaves nothing behind looks just like a job.
- **Test:** `compose::ledger::only_jobs_give_a_verdict_by_their_exits`.
- **Cost:** A job that leaves [a server](job-that-leaves-a-helper-is-no-job.md) running, or has `ports`, needs `verdict = true`.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
