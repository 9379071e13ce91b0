# Forks that were drained together killed their new host's agent

- **Found by:** A tester, a model.
- **How it showed:** Three forks with 170 MB of files each arrived at a host of 300 MB. Linux killed its agent, and a client's cluster that had no part in the drain was lost.
- **Cause:** A check for memory reserved nothing, and the leader left inherited files out of a move's size.
- **Fix:** Memory is granted once, and the leader counts those files. [The design](../reserving-room.md) has the options.
- **Test:** `memory_is_granted_only_once`, `a_request_that_waits_for_another_goes_by_what_that_one_leaves`, and `reproducers/mended/drain-sends-a-fork-to-a-host-that-is-too-small.sh`.
