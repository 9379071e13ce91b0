# After a fork, the host's page copies were charged

- **Found by:** The tester of trunks, which was a model.
- **How it showed:** Marking a heap of 512 MiB read 500 ms in a branch, and 5 ms with no fork.
- **Cause:** The host copies each page at its first write, and that counted as the program's work.
- **Fix:** An [estimate](../splits-and-spins.md#three-smaller-things) of it is taken off.
- **Test:** `short_work::the_hosts_page_copies_after_a_fork_are_not_charged`.
- **Cost:** A job can read 1 to 3 µs a page too short, once.
- **A lead that did not show:** One run of that test was charged 6 to 8 µs a page, perhaps for pages that its VM had never used. With five branches at once, 40 branches of that program were charged 0 to 622 ns a page, and 20 with 490 MB to copy 7 to 335 ns.
  A new page took about 2 µs in all of them, so that VM was not slow at first use then, and the lead is not ruled out. The test's branches still take turns.
