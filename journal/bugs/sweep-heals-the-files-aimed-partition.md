# A sweep healed the file's aimed partition

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A system that a 90 s partition breaks passed in every branch.

**Cause.** The sweep saw no partition in the file, so it ended its own with `heal`.

**Fix.** The action is now the real one, so the sweep adds and removes its own. See [faults that have an id](../fault-identity.md).

**Test.** `a_random_partition_leaves_a_written_one_that_is_aimed`.
