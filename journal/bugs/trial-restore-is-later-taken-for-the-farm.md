# A trial of a restore was later taken for the farm

**Found by** a model that tested the store, restores and backups. Every node accepted it, later batches were unknown, and the real store was then refused.

**Cause.** Any higher epoch excused all that a node had seen.

**Fix.** Entries and positions carry a date, and an epoch excuses only what came before it: [A restore as one fenced operation](../fenced-restores.md).

**Test.** `a_trial_of_a_restore_is_not_taken_for_a_farm_that_has_gone_on`. It fails on 9b1f49ad.

**Cost and limits.** A trial that was made after the farm last changed cannot be told from a real restore. A farm that is moved by a backup while it still runs needs `--as-it-is` in its new place.
