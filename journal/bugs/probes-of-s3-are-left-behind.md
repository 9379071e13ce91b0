# The probes of S3 left objects behind

- **Found by:** A model that listed the bucket after a load of its own.
- **How it showed:** Three controllers that started together left two `log/probe-*` objects, with no fault. A run with faults left seven.
- **Cause:** A candidate drops its probe once another leads, which could be between a race's writes and its deletion.
- **Fix:** Each race is a task of its own.
- **Test:** `a_probe_that_is_dropped_leaves_nothing`.
- **Left:** A controller that is killed in a race, or a write that lands after the deletion, still leaves one object of a few bytes.
