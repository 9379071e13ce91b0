# Reading holes through a mapping gave a false kill for memory

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** A scan of a sparse file of 1,500 MiB was killed "while using 0 MiB".
- **Cause:** The host makes a page for each hole that is read, and nothing freed it.
- **Fix:** Whenever the store has grown by half of `memory`, the agent has the kernel free such pages.
- **Test:** `memory::holes_that_are_read_through_a_mapping_are_only_cache`.
- **Cost:** A second scan faults again. Holes beside data in a layer that a fork has frozen are not freed, and count against nobody.
