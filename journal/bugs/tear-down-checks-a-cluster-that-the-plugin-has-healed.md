# A `tearDown` checked a cluster that the plugin had healed

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A false pass. `tearDown` heals, advances 10 s and asserts that a service is back. The service takes 60 s, and the test passes. 1c984cc6 brought it.
- **Cause:** `Watch.note_end_of_body` read the record as the last check does, which undoes the faults and runs on while a service is failing.
- **Fix:** It reads the record without running the cluster.
- **Test:** `test_a_tear_down_runs_as_written_on_the_cluster_that_the_body_left`.
- **Cost:** A clean-up's `remove()` spares what only running on would show: a service that keeps exiting, or a command's last act.
- **What failed, or was rejected:** To count a failing service against the removal was not built: it would blame a clean-up that stops what the service needs.
