# Past 10,000 mappings, a replay went back to a visit without its memory

- **Found by:** A model, by reading the code.
- **How it showed:** A loop among 11,000 mappings counted in a register and in memory. Its replay on a CPU with other vector registers went on, and printed something else.
- **Cause:** A replay undoes stores by their guards. So many mappings get none, nor does one of over 64 GiB. The undoing then restored nothing and said that it had, so only the registers went back.
- **Fix:** Such a process has no way back, and a replay that needs one stops at that place with exit code 3.
- **Test:** `other_cpus::a_replay_that_cannot_undo_stores_does_not_go_back_to_a_visit`. None for the long mapping.
- **Cost:** Such a replay stops also where the stores that it could not undo would not have mattered. That includes programs under a sanitizer, whose shadow is that long.
