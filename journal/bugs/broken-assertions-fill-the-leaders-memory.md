# Broken assertions filled the leader's memory

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** Twenty episodes with 9,000 false assertions each added over half a gigabyte.
- **Cause:** A verdict's key held every failure whole.
- **Mended:** It holds 16 KiB of them, and says if there are more. The batch's causes, the page's filter and a new leader's fingerprints then read the rest from the stored report, one verdict at a time.
- **Not chosen:** Only cutting the list would hide one failure behind others.
- **Left:** The causes of a batch are in memory once somebody has asked for them, however many differ.
- **Test:** `farm_memory::a_verdict_adds_little_to_the_log_however_many_assertions_broke_and_none_is_lost`.
