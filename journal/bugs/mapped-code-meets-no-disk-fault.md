# Mapped code meets no fault of reads

- **Found by:** The author of [the fix for other mapped pages](../disk-ways.md), a model.
- **How it shows:** After a restart, with `fail_reads = 1.0`, a call into a mapped file returns. A load from the same file, mapped as data, gets `SIGBUS`.
- **Cause:** The disk model treats mapped code as cached.
- **Why it is open:** The fix covered the data that a call reads or writes. Fetching code from the disk was not built.
- **Test:** [its reproducer](../../reproducers/open/mapped-code-meets-no-disk-fault.sh).
