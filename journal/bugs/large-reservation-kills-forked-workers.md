# A vast reservation got forked workers killed

- **Found by:** The second tester of the guest kernel, which was a model.
- **How it showed:** Workers that shared 100 MiB in a member of 256 MiB were killed once each reserved 40 GiB. 82a61bc was right.
- **Cause:** The reservation joined the run beside it, which [the new count](branches-escape-memory-cap.md) then found too long to list. Its pages lost their names, and counted once for each worker.
- **Fix:** `PAGEMAP_SCAN` finds the parts of a long run that have pages, and those are listed. A host before Linux 6.7 lists up to 128 GiB whole, and past that the pages that have names. There it still misses copies of the others. That way passes the test with the `ioctl` turned off; no such host was run.
- **Test:** `memory::a_vast_reservation_changes_no_count`.
- **Cost:** The filter allows that one `ioctl` on the page map. Not measured.
