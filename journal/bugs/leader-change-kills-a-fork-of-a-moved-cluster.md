# A change of leader killed a fork of a moved cluster

- **Found by:** The tester of the latest fixes to the farm and to findings, a model.
- **How it showed:** On a farm that had ever been restored, a controller's restart killed a fork of a spread cluster that a drain had moved.
- **Cause:** Since ea5dfa4f a new leader believed each part's own list of hosts. By reading, a fork has its source's list from before the move.
- **Fix:** That question is undone, which opens [a rarer loss](restore-keeps-old-places-of-a-spread-cluster-and-fails-its-pass.md) again. The fork's list is still stale.
- **Test:** Only the tester's script, by hand.
