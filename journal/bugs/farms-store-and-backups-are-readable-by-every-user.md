# Every user of a machine could read a farm's store and backups

**Found by** a tester, a model.

**How it showed.** After `up --data farm` and `backup`, a team's `pass_env` value and a key of mode 600 were in files
that anybody could read.

**Cause.** Their folders were made with the umask's mode. So were the agents' work, the copies of projects in the cache,
and the uploads in results.

**Fix.** Each of these is private when Lockstep makes it. A store's folder that the operator made keeps its mode.
[The design](../users-machine.md) has the options and the costs.

**Test.** `a_farms_folders_are_private_and_never_sent`.
