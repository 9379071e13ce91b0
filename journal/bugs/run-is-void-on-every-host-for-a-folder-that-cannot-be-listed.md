# A run was void on every host for a folder that could not be listed

- **Found by:** The tester of [the new rule for void runs](../void-runs.md), a model. No release had it.
- **How it showed:** An episode that looked for a file in a folder of mode 711, after `find`, ran again for ever.
- **Cause:** The guest kernel takes a listing that failed for an empty one, so it reported a miss of a file that every host had.
- **Fix:** A miss of a file that its host had all along does not count, and void attempts are bounded. The guest still does not see that file after such a listing.
- **Test:** [its reproducer](../../reproducers/mended/run-is-void-on-every-host-for-a-folder-that-cannot-be-listed.sh).
