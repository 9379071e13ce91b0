# An edited folder of results read the files of whoever replayed it

**Found by** a tester, a model.

**How it showed.** One edited line of `episode.json` gave a member the caller's `~/.ssh`, which then went to the farm
and into the new results.

**Cause.** A stored episode could name local paths, and each was uploaded. A link in place of `recording` did the same.

**Fix.** The one function that reads results for a new run refuses all but uploads by digest, and any link in the
recording.
[The design](../users-machine.md) has the options and the costs.

**Test.** `edited_results_name_none_of_the_readers_files`.
