# The API counted untried branches as passed

**Found by** the tester of verdicts, a model.

**How it showed.** A sweep's process ran on one of four members. `run` counted the branches that missed it apart, but the API's `passed` and the metrics had all 20.

**Cause.** An untried branch was a `pass` with a flag, and each reader had to subtract those.

**Fix.** `untried` is an outcome. See [One conclusion](../one-conclusion.md).

**Test.** `every_reader_agrees_on_which_branches_and_sweeps_passed`, and `what_9b1f49ad_stored_of_an_untried_branch_opens_as_untried`.

**Cost.** Programs that list the outcomes meet a new one, and `passed` is smaller.
