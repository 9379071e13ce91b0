# A lost log's late write stopped a restore

**Found by** the second reader of the tests, in the outside check on S3, a model.

**How it showed.** A lone `restore` into an emptied bucket said "another restore has overtaken this one", and the farm stayed down. It was seen once.

**Cause.** In an empty store, [a restore's fence](../fenced-restores.md) begins a stand-in epoch with a low number. An entry of the old leader, which a proxy had held, had a far higher one, and was taken for a rival's.

**Fix.** Past a stand-in epoch, entries beyond a gap are no part of the log. Nor are snapshots there, unless they begin an epoch.

**Test.** `a_lost_logs_late_write_stops_no_restore`, which fails with that message without the fix.

**Cost.** None.

**What failed, or was rejected.** To ignore such entries in every epoch could serve a state that has gone back. By reading, a stray can still stop a restore if it has the stand-in's very next number, or if the restoring machine's date is behind.
