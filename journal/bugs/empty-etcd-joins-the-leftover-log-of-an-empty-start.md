# An empty etcd joined the leftover log of a start on empty stores

**Found by** a tester of the controller, a model.

**How it showed.** After a restore, a copy of the objects without their dates, and a new etcd, the farm denied all its batches.

**Cause.** Among several logs of its own, an empty store took the one that was last written to.

**Fix.** It takes the only one that has work. If two have some, no controller leads until a person deletes one. A store whose empty start is undone by a log that turns up prefers one with work too.

**Test.** `an_empty_store_joins_the_only_log_with_work_whatever_its_date`.

**Cost.** Each of several logs is read once more at such a start.

**Rejected.** Deleting the leftover. A log with no work may be a true one that a copy has only begun to bring.
