# A log's snapshot that landed in a swapped bucket stopped the farm there

- **Found by** a model's check of [the store](../one-truth.md), and left to be deleted by hand.
- **How it showed:** If its number was the highest, the other farm's controllers said that their state had gone back. Worse, `restore --as-it-is`, to which that message points, took the stray for the farm.
- **Fix:** A snapshot that lacks its last entry, and whose predecessor is another farm's, is deleted by whoever reads the log. One of the same farm stays, since it shows that the store has gone back.
- **Rejected:** The farm's id in a snapshot's name, so that listings pass strays over. A restore fences another farm's leader by a newer snapshot, so that leader must not pass those over.
- **Cost:** A leader there still ends its term, and the next one cleans up.
- **Test:** `nor_does_a_snapshot_that_it_was_writing_just_then`, and `one_that_lands_in_an_older_copy_of_its_own_store…` for the other side.
