# A server that its health check had ended passed as a job

- **Found by:** A model that tested the fixes to verdicts.
- **How it showed:** `CHECK || kill 1` made it exit with 0.
- **Cause:** Only a fault's signal kept a command from being [a job](server-that-exits-at-once-passes.md).
- **Fix:** So does one that process 1 passes on.
- **Test:** `a_server_that_its_health_check_ends_is_no_job`.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
