# `run --branch` passed a branch whose drawn fault never acted

**Found by** the tester of verdicts, a model.

**How it showed.** Forked, the branch was untried and `run` exited with 1. Alone it was a plain pass.

**Cause.** Which faults were drawn was guessed from the episode's sweeps and the branch's name. A branch that runs alone has neither.

**Fix.** Each drawn fault has a mark, and the count reads that. A run that is no branch is a sweep of its own.

**Test.** `a_branch_that_is_run_alone_is_untried_as_when_it_is_forked`.

**Cost.** `replay` and `collect ID` of an untried branch exit with 1 too.

**What failed, or was rejected.** With a `fork_at`, the message still says that the sweep "is no pass", though only one branch of it ran. The exit code is right.
