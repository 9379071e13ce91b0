# `status` calls used up the reserve of a full object disk

**Found by** a tester of the operator's tools, a model.

**How it showed.** After about 245 calls no controller led, and `cancel --delete` hung.

**Cause.** Each entry took a block of the reserve. Only a snapshot frees entries, and snapshots could not use the reserve.

**Fix.** They can, and it holds two of them on top of its 1 MiB. Drawing on it brings a snapshot at once, after which it takes back what was freed.

**Test.** `no_number_of_commits_uses_up_the_room_that_a_full_disk_keeps_for_the_log`.

**Cost.** The reserve grows with the store. On a full disk there is a snapshot for about every 16 entries.
