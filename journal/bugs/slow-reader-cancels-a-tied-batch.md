# A slow reader cancelled a tied batch

**Found by** a tester of the farm, a model.

**How it showed.** `run --cancel-on-disconnect` lost its batch if its output was not read for 15 s, or if the operator named it `NAME@TEAM`.

**Cause.** Renewals shared the command's runtime, which stood still during a write to a full pipe. Why its other threads did not go on was not traced. And a renewal counted only for its caller's team.

**Fix.** Renewals have a thread, a runtime and connections of their own. The operator renews `NAME@TEAM`.

**Test.** `tied_batches::neither_unread_output_nor_another_teams_name_costs_a_batch_its_lease`.

**What failed, or was rejected.** Letting the operator's renewal count for every team would keep a dead command's batch of the same name alive.
