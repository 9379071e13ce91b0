# A partly cleaned shelf gave a member missing files

**Found by** the tester of the clients, a model.

**How it showed.** After `find ~/.cache -mtime +365 -delete`, a member lacked one of its `files`, and failed.

**Cause.** Unpacked files keep their old dates, and only a newer marker said that they were whole. Unpacked images had the same flaw.

**Fix.** The marker holds a digest of the names, sizes and dates, and an image's receipt a count of its entries. Each agent checks them at first use.

**Test.** `what_was_unpacked_is_made_again_only_if_it_has_lost_something`, and `an_image_on_the_shelf_is_unpacked_again_if_a_cleaner_has_taken_from_it`.

**Cost.** One walk of each large upload and image for each agent of a temporary farm. Not measured.

**What failed, or was rejected.** Times of change cannot be part of it, since each hard link moves them.
