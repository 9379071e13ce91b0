# Copies in a vast reservation escaped the memory cap

- **Found by:** The second tester of the guest kernel, which was a model.
- **How it showed:** Four processes held 800 MiB in a member of 256 MiB, in an arena of 40 GiB, and passed. 82a61bc was right.
- **Cause:** [The new count](branches-escape-memory-cap.md) did not list runs of over 32 GiB, and took the host's total for them. A copy after a `fork` does not change that total.
- **Fix:** `PAGEMAP_SCAN` finds the parts of a long run that have pages, and those are listed. A host before Linux 6.7 lists up to 128 GiB whole, and past that the pages that have names. There it still misses copies of the others. That way passes the test with the `ioctl` turned off; no such host was run.
- **Test:** `memory::a_vast_reservation_changes_no_count`.
- **Cost:** The filter allows that one `ioctl` on the page map. Not measured.
