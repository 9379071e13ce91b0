# While a link between agents was cut, neither `real_limit` nor `cancel` ended an episode

**Found by** the tester of the core, a model.

**How it showed.** A spread episode with a `real_limit` of 3 s had no verdict after 40 s, nor 30 s after `cancel`.

**Cause.** Both are carried out at a stop, which needs every part's vote, and were timed by the part's own thread, which a stuck guest blocks too.

**Fix.** Part 0's agent keeps a deadline outside that thread. Ten seconds after the end was due, it stops the part, whose record is `incomplete` and `forced`. That outranks what the other parts say as the controller aborts them, so the episode is not run again.

**Test.** `overdue.rs`, with stopped guests. The reproducer, with dropped packets, passes.

**Cost.** Such an episode has its output, but no `results` or recording. `record.json` gains `forced`.

**What failed, or was rejected.** A timer in the controller would need the cluster's running time, and could not tell a stuck part from one that collects large results.
