# A leader that begins in a cut is never replaced

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it shows:** The leader's machine also runs an agent, and is cut off from all but the store. Its controller restarts and leads again. The other controller reaches two of the three hosts, but does not take over, and answers no command while the cut lasts. Before that fix nobody took over either.
- **Cause:** `misses_most_hosts` in `solitude.rs` counts only hosts that have joined in this term, so that [the lead cannot swing](lead-swings-for-ever-if-no-side-of-a-cut-has-most-hosts.md). Such a leader has heard only its own.
- **Fix:** The leader stores how many agents reach it, and a controller that [more agents ask](../patience.md#the-two-counts) takes over.
- **Test:** `every_partition_keeps_every_promise`, and `reproducers/mended/leader-that-begins-in-a-cut-is-never-replaced.sh`.
