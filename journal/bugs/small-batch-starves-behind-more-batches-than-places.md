# A small batch starved behind more batches than places

**Found by** a tester of the farm's scale, a model.

**How it showed.** With eight batches on a host of two places, a batch of one episode had not started after 60 other verdicts.

**Cause.** Among batches with equally few clusters the oldest went first. One whose cluster had just ended had none again, and won again.

**Fix.** Ties go to the batch that was served least recently, and one that never was goes first. The order is now a module of its own, `placing/fairness.rs`, which knows nothing of hosts.

**Test.** `a_small_batch_gets_its_turn_among_more_batches_than_places`, and the module's own. With eight batches on four places it passed without the fix too, so it has forty.

**Rejected.** Newest first would let a stream of small batches starve the rest. Drawing lots has no bound.

**Cost.** With more batches than places, all go on together, so the oldest ends later. A new leader begins the order again, from the oldest.
