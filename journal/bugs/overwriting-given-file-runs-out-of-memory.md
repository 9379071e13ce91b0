# Scattered overwrites of a given file gave a false kill for memory

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** A process was killed "while using 2 MiB", with the disk a third full.
- **Cause:** A write copies a whole chunk to the store, and one page counts against the disk.
- **Fix:** The host's guard never kills a process, and allows for a copy of the member's image and `files`. The agent sizes those itself, so no kernel can lie about them.
- **Test:** `memory::scattered_changes_to_a_given_file_are_not_memory`.
- **Cost:** The copies still take the host's memory.
- **Tried, and left:** Copying by the page was not tried: a mapping of the file would need two host mappings for each.
