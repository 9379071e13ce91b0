# A drained host started branches when no other was open

**Found by** a tester of the farm, a model.

**How it showed.** The drain lasted for its trunks' whole queues.

**Cause.** [The earlier fix](drained-host-keeps-taking-queued-branches.md) held only while another host was open.

**Fix.** Nothing is forked on a drained host, and a trunk that cannot move is given up.

**Test.** `the_only_host_starts_no_branch_once_it_is_drained`.

**Cost.** After `--undo` the trunk boots again.
