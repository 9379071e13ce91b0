# A fork took free memory from relatives with 70,000 mappings

- **Found by:** A test that compares a fork through a [snapshot](../snapshots.md) with a plain one.
- **How it showed:** After the plain fork, `sysinfo` gave 14 MiB less free memory, though the programs had only slept.
- **Cause:** A fork mapped each view of a file anew, even one in a fold. That filled the host's limit, so the space was folded again, and folding copies the pages that relatives share.
- **Fix:** A fork leaves folded views alone. Each is presented at its next use.
- **Test:** `relatives_with_more_mappings_than_the_host_allows_or_thousands_of_moved_pages_are_saved_too`.
- **Cost:** None. A folding that a program's own calls lead to still parts such pages.
