# A change of leader killed a fork of a moved cluster

- **Found by:** The tester of the latest fixes to the farm and to findings, a model.
- **How it showed:** On a farm that had ever been restored, a controller's restart killed a fork of a spread cluster that a drain had moved.
- **Cause:** Since ea5dfa4f a new leader believed each part's own list of hosts. On a host that the move had left alone, a fork had its source's list from before the move.
- **Fix:** A fork takes its source's present list. And the leader believes only a part that is not where it has it.
- **Test:** `a_restored_farm_believes_only_a_part_that_is_out_of_its_place`. The tester's script passes. With both halves of the fix taken out it failed, and with only the fork's list mended it passed. That half has no test of its own, since the other hides it.
- **Attempt that failed:** d92c113d dropped the question, which opened [a rarer loss](restore-keeps-old-places-of-a-spread-cluster-and-fails-its-pass.md) again. This file then said that the tester's script had been run, and it had not.
