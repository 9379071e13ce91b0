# Anonymous shared memory grew with its mapping

- **Found by:** The tester of the core, which was a model.
- **How it showed:** After `mremap` had grown a `MAP_SHARED | MAP_ANONYMOUS` mapping, its new pages worked. On Linux they give `SIGBUS`, so a program that crashes there passed.
- **Cause:** The memory had a terabyte of the store and no size. On Linux it is a file as long as the first mapping.
- **Fix:** It has that size, and what lies past it is treated as what lies past a file's end.
- **Test:** `the_end_of_anonymous_shared_memory` in `memory_files.c`.
- **Cost:** None.
