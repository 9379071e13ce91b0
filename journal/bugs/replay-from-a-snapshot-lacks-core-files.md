# A replay that began at a snapshot lacked the earlier core files

- **Found by:** The tester of guests and replays, a model.
- **How it showed:** A second `replay --until` of one result had no core file of a crash that the first had.
- **Cause:** It went on from a snapshot of the first, and a snapshot has no core files.
- **Fix:** A replay leaves no snapshot once it has a core file.
- **Test:** `stored_trunks::a_second_replay_has_the_core_files_of_the_first`.
- **Cost:** A later replay of such a run starts from before the first crash.
- **Rejected:** Storing them with the snapshot, which changes its format, and adds up to eight cores for each member to every one.
