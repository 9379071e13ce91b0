# `rm` of a paused trunk ended its queued branches

**Found by** a tester of the farm, a model.

**How it showed.** Each got the verdict `incomplete`.

**Cause.** It was cut off like any cluster of a batch, and a trunk's verdict goes to the branches ahead of it.

**Fix.** A trunk that is paused, or follows a recording, is given up with no verdict and made again.

**Test.** `the_removal_of_a_trunk_ends_its_branches_only_while_it_runs_for_them`.

**What failed, or was rejected.** At first a trunk on its way gave only one branch its verdict. An older test showed what that loses: a set-up that hangs would boot again after each `rm`. A refusal would break scripts that remove all that `status` lists.
