# Small slips of hosts

**Found by** the models that mended moves and tested the operator's tools.

**How it showed.** An agent with a limit of 120 or 200 open files joined, and lost each attempt with "status 127". Retention kept a host that SIGTERM had stopped. `doctor` gave Docker's remedy for a `TMPDIR` that is mounted `noexec`. `drain --wait` of a last host that was lost already said that it "was lost meanwhile".

**Cause.** In turn: only `up` and temporary farms checked their limits. A drain by SIGTERM counted as one by a person. Every failed trial got one remedy. Such a host's callers' clusters [now wait for it](cut-off-controller-with-a-local-caller-loses-every-cluster.md).

**Fix.** An agent checks its limits as it starts, and exits with 3. Retention keeps only a host that `drain` closed. `doctor` looks at the mount.
`drain --wait` still exits with 3 there, where 9b1f49ad gave 0, and now says that the clusters go on if the host comes back. A 0 would tell a script that the machine can be wiped, and to fail the clusters for a drain would lose what a drain is meant to keep.

**Test.** `an_agent_that_could_start_no_guest_does_not_join`, `retention_forgets_a_host_that_has_left_and_keeps_one_that_was_drained` and `doctor_names_a_folder_that_is_mounted_noexec`. The new message of `drain` has none.
