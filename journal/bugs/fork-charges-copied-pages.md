# After a fork, the host's page copies were charged

- **Found by:** The tester of trunks, which was a model.
- **How it showed:** Marking a heap of 512 MiB read 500 ms in a branch, and 5 ms with no fork.
- **Cause:** The host copies each page at its first write, and that counted as the program's work.
- **Fix:** An [estimate](../splits-and-spins.md#three-smaller-things) of it is taken off.
- **Test:** `short_work::the_hosts_page_copies_after_a_fork_are_not_charged`.
- **Cost:** A job can read 1 to 3 µs a page too short, once.
