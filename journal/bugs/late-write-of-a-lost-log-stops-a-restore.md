# A lost log's late write stopped a restore

**Found by** the second reader of the tests, in the outside check on S3, a model.

**How it showed.** A lone `restore` into an emptied bucket said "another restore has overtaken this one", and the farm stayed down. It was seen once.

**Cause.** In an empty store, [a restore's fence](../fenced-restores.md) begins a stand-in epoch with a low number. An entry of the old leader, which a proxy had held, had a far higher one, and was taken for a rival's.

**Fix.** Past a stand-in epoch, entries beyond a gap are no part of the log. Nor are snapshots there, unless they begin an epoch.

**Test.** `a_lost_logs_late_write_stops_no_restore`, which fails with that message without the fix.

**Cost.** None.

**What failed, or was rejected.** To ignore such entries in every epoch could serve a state that has gone back.

**Two more strays** were first read, and then shown on a mock of S3: one with the number after the restore's claim, and one above the new epoch, as when the restoring machine's date is behind. Each left the farm down.
A restore now reads the entry after its claim, which is a rival's only if it follows that claim, and numbers its epoch above all that it lists. The test is `nor_does_one_with_the_next_number_or_from_after_the_restores_date`.
With a date that is behind, one that lands after that listing still looks like damage, and needs another restore.
