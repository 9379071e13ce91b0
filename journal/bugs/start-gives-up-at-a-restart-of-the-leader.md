# `start` gives up at a restart of the leader

- **Found by:** A tester of the farm under faults, a model.
- **How it showed:** `start FILE` exited with 3 at once if the only controller restarted during its upload. A long `start --until` does so at a second restart, over 60 s after the first.
- **Cause:** The upload was the command's first request, so it did not know that a farm was there. And its 60 s of patience count from its first failure.
- **Fix:** It now asks for its token's grant before the upload. The second case is open.
- **Weighed, and not built:** `wait` goes on for as long as the farm answers. But each try at a start begins again, so behind a proxy that cuts long requests it would never end.
- **Test:** `the_start_of_a_saved_cluster_outlasts_a_controller_that_hangs_up_first`, and `reproducers/open/start-gives-up-at-a-restart-of-the-leader.sh`.
