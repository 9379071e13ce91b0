# New data after a large removal makes earlier renames safe

- **Found by:** The author of [the fix](../disk-ways.md#what-was-removed), a model.
- **How it shows:** A rename with no `fsync` outlasts `lose_unsynced` if the member then removes a file of half its memory, and allocates another as large.
- **Cause:** Files and removed data may take only a fifth of the memory more than the files ever did. Past that, the journal is committed to free the removed data.
- **Why it is open:** To hold all removed data for its 6 s would let a loop that writes and removes a large file fill the host.
- **Test:** [its reproducer](../../reproducers/open/new-data-after-a-large-removal-saves-unflushed-renames.sh).
