# A stalled disk that runs out of inodes saves renames

- **Found by:** The author of [the fix](../disk-ways.md#a-stall), a model.
- **How it shows:** Under `stall`, a member with a `disk` of 1 MiB renames a file, and then creates and removes another 300 times. The rename outlasts `lose_unsynced`.
- **Cause:** `charge_inode` commits the journal to free the inodes of removed files, with no look at a stall.
- **Why it is open:** The call would have to wait for the stall's end in the midst of creating a file, which was not built.
- **Test:** [its reproducer](../../reproducers/open/stalled-disk-out-of-inodes-saves-renames.sh).
