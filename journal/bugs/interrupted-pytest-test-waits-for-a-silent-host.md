# An interrupted pytest test waits for a silent host

- **Found by:** The author of [`patience`](../patience.md), as a weak spot.
- **How it showed:** A test that a time limit had failed took ten minutes more, if its cluster's host was silent.
- **Cause:** The plugin read the cluster's last lines for the report, and its record before its removal. Both waited for the host.
- **Fix:** Neither waits for a lost host once the test has failed, or if an interruption ends the cluster's `with` block. A test that may yet pass still waits to be judged.
- **Test:** `test_a_test_that_is_interrupted_does_not_wait_for_a_silent_host`.
