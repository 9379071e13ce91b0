# A stalled transfer stopped a moving cluster for good

**Found by** a tester of the farm, a model.

**How it showed.** A proxy kept the snapshot's connection open and passed nothing on. `drain --undo` did not help. A stall of the question for the decision did the same.

**Cause.** Neither had a limit on silence, and nothing ended a try.

**Fix.** Both are given up after 5 s, and 5 s more each time. So is a try whose drain is undone, or whose new host takes no more work. See [the design](../moves-that-keep-their-cluster.md).

**Test.** `move_faults::its_connection_stalls`. The undoing has only the script that found it.
