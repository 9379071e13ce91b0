# A farm's own token was sent with the project

**Found by** a tester, a model.

**How it showed.** With the manual's `up --data farm` in a project, a team's token collected results that held the
farm's token. The store also gained a copy of itself with each run.

**Cause.** Only results and the cache were known as Lockstep's own.

**Fix.** The files of farms, agents, backups and caches are recognised by their contents, and every listing leaves them
out.
[The design](../users-machine.md) has the options and the costs.

**Test.** `a_farms_folders_are_private_and_never_sent`.
