# `wait` hung when the only host lost power

- **Found by:** The tester of the fixes to the farm, a model.
- **How it showed:** `wait`, `status` and `logs --follow` said nothing for over a minute.
- **Cause:** [A read no longer fails such a cluster](status-in-a-cut-from-the-only-host-fails-its-clusters.md), and each of those begins with a read, which it repeats after 503.
- **Fix:** Once the host is lost, a read gets 409 with the reason. `wait` goes on past that, in Python too.
- **Test:** `a_reader_is_told_at_once_that_the_only_host_is_lost_and_out_of_reach`.
