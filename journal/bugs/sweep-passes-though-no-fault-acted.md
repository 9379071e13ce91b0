# A sweep passed though none of its faults had acted

**Found by** a model that misspelt a process. Ten of ten branches passed, with notices. A `throttle` with free computing did the same, and so did a search with one wrong name among right ones.

**Cause.** A drawn signal is optional, since its process may rightly be absent, and nothing looked across branches.

**Fix.** A branch's report has `drawn_faults`: each kind, or each signal's process, and whether it acted. `run` and `collect` add those up for each sweep,
and a search does in its status. One that was drawn and never acted makes the exit code 1.

| not taken | why |
|---|---|
| A branch whose signal missed is `incomplete` | A process that runs on one member of three would spoil two branches of three. |
| The farm makes the last branch `incomplete` | That verdict would depend on the order of endings, and its replay would pass. |
| Fail only once a name has missed on every member | A small sweep with a wrong name would pass. |

**Tests.** `faults_in_force::a_sweep_is_no_pass_if_a_kind_or_a_process_never_acted`, and `a_process_that_never_gets_a_signal_is_no_pass` for a search.

**Cost.** A sweep so small that a right name misses each time fails too, since that name was not tested.

**Found later, by another model.** JUnit, `--json` and `collect` told of it, but two ways to a false pass were left.

- A wrong number in `ports` passed, since a cut was taken to act by being in force. The switch now notes the ports for which it has dropped a packet, and each port counts apart,
  as each process does. The test is `a_sweep_is_no_pass_if_one_of_its_ports_carried_nothing`.
- `batches` and `GET /batches/{id}` showed only passes. A batch now adds its sweeps up as it counts outcomes, and names those that are no pass in `untested`.
  Its record must fit under one key of etcd, so that covers its first 1,000 episodes. The test is `a_batch_names_its_sweeps_that_are_no_pass`.

Each branch's own outcome is still `pass`, for the reasons in the table, so a program must read `untested` to gain from it. `bench` still counts such branches as correct.
