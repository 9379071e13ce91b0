# Under the packaged unit, no host file was ever seen to change

**Found by** the tester of the operator's tools, a model.

**How it showed.** Under systemd in QEMU, a scenario passed from a kept trunk after the host file that it reads had been replaced. `--fresh` failed.

**Cause.** `DynamicUser` denies `openat2`, with which the agent opened every host file, and any error counted as "nothing is there".

**Fix.** `open_beneath` goes a name at a time with `openat` and `O_NOFOLLOW`, and refuses `..`. A look now gives present, absent or an error. An error retires a trunk, bars a run's replay with its words, and makes a replay's preparation the host's failure and not bad input.

**Test.** The agents of `host_files.rs` and of `kept_trunks::a_host_file_that_changes_comes_or_goes_retires_the_trunk` run under a filter that denies `openat2`. `base::tests::a_path_that_cannot_be_looked_at_has_changed`. The reproducer passes under systemd.

**Cost.** Two calls for each name of a path in place of one in all. Not measured alone.

**What failed, or was rejected.** A fallback on `ENOSYS` was rejected: the path that farms really take would be the one that is seldom tested.
