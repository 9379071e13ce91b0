# An old etcd and a late mount together gave the log two histories

**Found by** the tester of the operator's tools, a model.

**How it showed.** One confirmed batch was missing, and after a restart another was gone.

**Cause.** The log was begun again at numbers that the real one had used and trimmed.

**Fix.** A log that is begun again leaves out 2^36 numbers, and the head notes that gap, or that the store was empty. The leader looks there each second, and before the first batch or cluster. If commits turn up, the store is restored from them. If it has taken work meanwhile, no controller leads and neither history is changed. A leader also ends its term if its own claim has gone.

**Test.** The two tests of [the empty etcd](empty-etcd-before-late-mount-forgets-the-farm.md).

**Cost.** Fields in the head of format 4.
