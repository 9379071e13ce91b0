# A full disk at the first block of warps panicked the agent's thread

**Found by** the tester of the core, a model.

**How it showed.** A cluster that printed nothing failed with "its thread ended without a word" when the disk was full for 3 s.

**Cause.** The log first reserved room after 512 warps had been written. After that write failed, the next warp broke an assertion of order.

**Fix.** A log reserves when it is made, and begins as full if it cannot. A later segment is begun only with its reserve, which was the same mistake. After a failed append, later ones are refused.

**Test.** `warp_log::tests::a_new_log_claims_its_disk_before_the_first_warp_and_takes_none_after_a_gap`.

**Cost.** 160 KiB of disk for each live part.
