# `start` gives up at a restart of the leader

- **Found by:** A tester of the farm under faults, a model.
- **How it showed:** `start FILE` exited with 3 at once if the only controller restarted during its upload. A long `start --until` does so at a second restart, over 60 s after the first.
- **Cause:** The upload was the command's first request, so it did not know that a farm was there. And its 60 s of patience count from its first failure.
- **Fix:** It now asks for its token's grant before the upload. For the second case, a start is [a short request and then a wait](../patience.md#commands) that can be repeated, and patience counts from a leader's last answer.
- **Test:** `the_start_of_a_saved_cluster_outlasts_a_controller_that_hangs_up_first`, and `a_long_start_keeps_its_cluster_through_restarts_of_the_leader_and_takes_it_along_if_it_is_killed`.
