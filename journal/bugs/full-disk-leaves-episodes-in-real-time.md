# A full disk left episodes in real time

- **Found by:** A tester, a model.
- **How it showed:** An episode of 8 s would have taken 28 hours, beside an idle host.
- **Cause:** No warp can be logged on a full disk, and nothing moved a cluster off a closed host.
- **Fix:** It moves as from a starved host, or else runs again. See [the rule](../void-runs.md).
- **Test:** `a_run_leaves_a_full_disk_and_stays_the_same_run`.
