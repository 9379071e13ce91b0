# A folder that was unmounted beneath a spared one became spared

- **Found by:** A tester, which was a model.
- **How it showed:** A privileged service unmounted its data, and wrote to the same folder through a `spared` mount above. A power loss kept the write, and the run passed.
- **Cause:** Only mounts that still existed decided what was spared.
- **Fix:** A mount that is not spared goes on deciding for its folder once it is gone.
- **Test:** `compose::ledger::a_folder_that_is_unmounted_beneath_a_spared_one_is_not_spared`.
