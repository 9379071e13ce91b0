# `make` does not see a folder's time

- **Found by:** The author of the fix for files' times, by reading. A tester showed it.
- **How it showed:** A test passed with a stale file, whose rule depended on a folder that had got a new file.
- **Cause:** Uploads leave folders' times out, so a guest's folders are older than their files.
- **Why it is open:** [The tester's notes](../kubernetes-speed.md#what-a-tester-found) have the options.
- **Test:** [its reproducer](../../reproducers/open/make-does-not-see-a-folders-time.sh).
