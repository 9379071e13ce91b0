# Evidence filled the disk that its verdict needed

- **Found by:** The tester of evidence, a model. It was never released.
- **How it showed:** On 9bdbe8e1, with a disk of 128 MiB, an `on_failure` left a dump of 70 MiB. The episode ran twice and ended as `cluster-failed`, with no output. Apart from that, a member that printed without end in the fork wrote 2 GiB that nobody read.
- **Cause:** Evidence could take 256 MiB whatever was free, and was handed in as one archive with the output. The fork kept its members' output as any cluster does.
- **Fix:** Evidence takes at most a quarter of the spare disk. If the store has no room, the output is handed in without it. The fork keeps no output.
- **Test:** `evidence_leaves_room_for_the_verdict` and `evidence_that_the_store_has_no_room_for_is_left_out`.
