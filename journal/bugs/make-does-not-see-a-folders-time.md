# `make` in a member does not see a folder's time

- **Found by:** The author of the fix for files' times, by reading. A tester showed it.
- **How it shows:** A member passes with a stale file, whose rule depends on a folder of its `files` that has got a new file.
- **Cause:** Uploads leave folders' times out, so a guest's folders are older than their files.
- **Why it is open:** [The fix for `[test]` and install steps](make-in-a-test-did-not-see-a-folders-time.md) needs a program of Lockstep's in the member. That entry has the other options.
- **Test:** [its reproducer](../../reproducers/open/make-does-not-see-a-folders-time.sh).
