# `cp` of a frozen member changed the run

**Found by** the tester of the core, a model.

**How it showed.** A driver went on feeding a command in a frozen member. After a `cp` or a `core` of that member, a replay differed.

**Cause.** Every turn at a stop ran the kernel's own tasks, which other turns leave alone while the member is frozen. So the command's channel took its input. A fork or a save gives such a turn too.

**Fix.** A stop runs those tasks only after an order that does more than look, and in a frozen member only to collect its files.

**Test.** `copies::a_copy_lets_nothing_run_in_a_frozen_member`.

**Cost.** None.
