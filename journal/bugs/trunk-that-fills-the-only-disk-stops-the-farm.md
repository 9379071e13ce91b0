# A trunk that filled the only disk stopped the farm

**Found by** the second tester of the operator's tools, a model.

**How it showed.** An episode with an 80 MiB file paused at its fork on a host with 100 MiB of disk. It was never forked or ended, and no other batch started. 82a61bc passed its branches.

**Cause.** A fork needed 32 MiB free, and a trunk was given up only if another host was open.

**Fix.** A trunk on such a host moves once, if it can. Otherwise it forks one branch at a time, and is given up when one is lost. A trunk on a disk with nothing free is always given up, as a lost attempt. The next boot waits for an open host, so a disk that others have filled costs one attempt.

**Test.** In `farm/placing/tests/retries.rs`: `a_trunk_that_leaves_the_only_host_little_disk_is_forked_until_a_branch_is_lost` and `a_trunk_that_leaves_the_only_host_no_disk_is_given_up`.

**Cost.** Such branches run one at a time. A trunk on the only host boots again after its disk was full for a moment.

**What failed, or was rejected.** Always giving the trunk up would fail an episode that can pass. Always forking would use up the attempts of every branch on a failing disk.
