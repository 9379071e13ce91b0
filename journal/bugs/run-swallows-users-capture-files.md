# `run` merged a user's `capture-*.pcap` into its own capture

- **Found by:** The tester of clients, which was a model.
- **How it showed:** The user's file was gone, and `capture.pcap` had another run's packets.
- **Cause:** Hosts' captures were joined by a pattern, in the folder itself.
- **Fix:** They are joined in the draft, which holds only the download.
- **Test:** `result_folders::later_runs_remove_what_the_earlier_one_wrote_and_nothing_else`.
- **Cost:** None.
