# One object for which S3 always answered 500 looked like an outage

**Found by** a model that mended unreadable objects.

**How it showed.** Against a mock of S3, `collect` hung on one such report. With a search's snapshot so, no controller led.

**Cause.** Only 403, and a file system's own errors, could be an object's fault.

**Fix.** So can 500, after two rounds of retries, each followed by a read of `v1/mark` that works. 503 and 429 stay outages.

**Test.** `an_object_that_always_fails_is_damaged_unless_the_store_is_busy_or_down`. On the mock, `collect` wrote the rest and exited with 3 in 7 s, and another batch passed 12 s after a restart.

**Cost.** Each such object that a new leader needs delays it by those retries, 30 s at most. A store that fails most reads with 500 but not the mark's makes `collect` exit with 3, where it waited.
