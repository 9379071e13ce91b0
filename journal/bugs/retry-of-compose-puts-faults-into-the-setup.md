# `retry` of a Compose file put its faults at the wrong times

**Found by** a model that tested the fixes to findings.

**How it showed.** A restart 8.6 s after set-up came at 8.6 s from the boot, and a true fix got `still_fails`. A bug behind a slower set-up got `fixed`.

**Cause.** Results are in cluster time, and the runs were too, but each record had its set-up taken off, since the new file counts from that.

**Fix.** The failure is brought into the file's times first, and both sides count from their own set-up.

**Test.** `findings::a_retry_counts_from_each_runs_own_setup_and_uses_all_of_a_searchs_time`.
