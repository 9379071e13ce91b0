# A proxy's time-out ended `forward`

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** A proxy answered 504 to the idle request with which `forward` waits for its cluster's end. `forward` exited with 3, and reset a busy connection.
- **Cause:** An answer that was not the farm's had the kind `internal`, which nothing repeats. [An earlier fix](proxys-error-ends-a-holds-renewals.md) had mended only the renewals.
- **Fix:** In both clients, 502, 503 and 504 are `unavailable`, as a broken connection is. What is safe to repeat is repeated. Python's `wait()` now does that while the farm answers.
- **Tests:** `a_wait_outlasts_a_proxys_time_outs`, in Rust and in Python.
- **Cost:** Behind a proxy whose farm is down, a command that is safe to repeat fails after 60 s, and not at once.
