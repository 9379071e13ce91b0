# A cached read of a shared file made a stall `incomplete`

- **Found by:** A tester of Compose projects and pytest, a model.
- **How it showed:** A database read its `:ro` configuration again and again, and another service mounted the folder above that. A stall of its disk was owed, though it had acted on the data. 9b1f49ad passes.
- **Cause:** Every read of a shared volume counted as one that the fault would have met.
- **Fix:** A read through a read-only mount does not count if this boot has read that far from the start of the file before, unless it is direct.
- **Test:** `a_shared_file_that_a_cache_would_have_evades_no_fault`.
- **Cost:** A table lookup for each such read. Not measured.
- **Not covered:** A writable mount or a mapping still owes the fault. A program that drops its cache, and reads again through a read-only mount, does not.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
