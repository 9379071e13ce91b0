# The logs of a cluster that lost a host looked whole

**Found by** the tester of the clients, a model.

**How it showed.** After an agent was killed, `/logs` and `lockstep logs` left out its members with no error, so a check that nobody printed `PANIC` passed. `explain` said that nothing had kept the cluster awake.

**Cause.** The store excused a part that a failed cluster lacked, and told no reader of it.

**Fix.** The store names the lost members. `/logs` gives 410 if all that were asked for are lost, and otherwise the others' lines and then a cut. `/output` counts them in the header `Lockstep-Lost-Members`.
For an id or a folder, `logs` shows what there is and exits with 3, `explain` exits with 3, and `timeline`'s page or trace has a note. `run`, `collect` and `search` read the header, and count the lost members in the episode's line. Python's `logs()` raises `ClusterEnded` after the last line.

**Tests.** `lost_output::no_reader_takes_what_a_lost_host_left_for_the_whole`, and `test_unseen_failures.py` for Python.

**Cost.** A script that reads such a cluster's logs now gets an error.

**What failed.** `/output` first gave 410 too. That broke callers that fetch every verdict's files, as 82a61bc let them, and `a_cancelled_episode_whose_host_is_lost_still_gets_its_verdict`. So a caller that reads neither the header nor the report still takes that archive for the whole.

**A second opinion on the change to `checks/batches.py`,** by a model that did not write it: it is as strict. It skips `/logs` only for runs that the farm failed, which other rules judge, and it still digests their `/output`.

**Checked by a model that did not write the change:** the same commit also skips the witnesses' boots of a `cluster-failed` run. That loosens nothing, since `verdicts_are_right` fails on any such verdict.
