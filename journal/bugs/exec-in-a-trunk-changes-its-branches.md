# `exec` in a batch's trunk changed its branches' verdicts

**Found by** the tester of the clients, a model, as a lead.

- **It showed** when `exec TRUNK m -- touch /x` made both branches of a passing episode fail. And `wait` on that trunk ended with "no cluster has the id".
- **Cause:** Only pauses, faults and forks were refused for a batch's clusters. A trunk is discarded with no report.
- **Fix:** A trunk takes no command or connection. A hold's `run` does nothing to a batch's cluster, where by reading it could have run a paused trunk past its fork.
  A `wait` that outlasts a trunk or a lost attempt names the batch to collect.
- **Unchanged:** An episode or a branch still takes `exec`, which changes only its own verdict, and `not_replayable` says so. By reading, that also keeps it from serving as a kept trunk.
- **Test:** `loose_ends::a_trunk_can_be_held_and_takes_no_command`, and the controller's `one_who_waits_for_a_trunk_is_sent_to_its_batch`.
- **Cost:** None in speed or format.
