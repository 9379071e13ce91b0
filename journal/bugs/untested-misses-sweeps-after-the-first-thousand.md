# The API missed an untested sweep after a batch's first 1,000 episodes

**Found by** the tester of verdicts, a model.

**How it showed.** `collect` exited with 1, while the API showed all passed and nothing `untested`.

**Cause.** The batch's record kept 1,000 episodes' sweeps, to fit under a key of etcd. The command kept a count of its own, with no limit.

**Fix.** The limit and the command's count are gone. A batch that ends keeps only the sweeps with flaws.

**Test.** `a_sweep_needs_one_whole_branch_wherever_it_is_in_its_batch` tests the count alone. `a_sweep_that_is_no_pass_counts_wherever_it_is_in_its_batch` goes through a batch's record.

**Cost.** A running batch's record grows with its number of sweeps. Not measured.

**What failed, or was rejected.** To drop a sweep once all its kinds have acted is wrong, since a later branch may draw a new kind.
