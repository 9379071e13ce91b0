# An upgrade ended callers' clusters and lost their output

- **Found by:** A tester of the farm under load, a model.
- **How it showed:** A rolling upgrade in either order ended all 12 callers' clusters, and `logs` then exited with 3.
- **Cause:** An agent that found no other host for 8 s just exited, long before its deadline would have had its clusters hand in their output. At a deadline they were aborted, which collects no `results`.
- **Fix:** Such an agent brings its deadline forward and waits for the hand-in. At a deadline a caller's cluster is cut off as by a cancel, and still counts as failed.
- **Left:** The clusters still end, since a snapshot fits one build. An agent whose controllers were upgraded first [leaves them to the next agent](../handing-over.md).
- **Test:** `upgrades.rs` and `handovers.rs`.
