# One flipped bit in the snapshot lost the farm

**Found by** a model that tested the store, restores and backups. `restore --as-it-is` failed too.

**Cause.** The snapshot was the only copy of all that it replaced.

**Fix.** Each has a twin, which any reader falls back on, so the farm goes on by itself. To keep the earlier snapshot and its entries would have changed the rule by which numbers become free.

**Test.** `a_snapshot_that_is_lost_or_altered_costs_nothing`. It was not run on 9b1f49ad.

**Cost and limits.** Snapshots take twice the bytes, and a folder's reserve four times the state. A damaged entry still costs those after it, which is up to about 10 s of commits, since they may depend on it.
