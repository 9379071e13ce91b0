# A late try at a move deleted the moved cluster's files

**Found by** a tester of the farm, a model.

**How it showed.** A proxy held back the snapshot of a try that had been given up. It arrived after the next try had succeeded, and the cluster failed.

**Cause.** The late try restored into the live folder, failed, and cleaned up. It could also have been adopted as a later try's part.

**Fix.** A try holds [its own stay](cluster-that-moves-back-loses-its-files.md), and goes on only while that is current. So does the preparing of a part.

**Test.** `move_faults::the_next_try_overtakes_it`.
