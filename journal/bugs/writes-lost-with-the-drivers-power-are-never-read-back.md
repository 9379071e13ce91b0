# Writes that were lost with the driver's power were never read back

**Found by** a tester, a model.

**How it showed.** A Redis with no disk and its driver lost power together, and the `register` and `list-append`
workloads passed.

**Cause.** Each life of a driver drew new keys, and one read of any key satisfied the checker.

**Fix.** The gate asks for each key. Keys come from the names of the member and the history, so a later life uses and
reads the same ones. See [one proof for all histories](../one-proof-for-histories.md).

**Test.** `a_driver_that_starts_again_reads_back_what_it_wrote_before`.
