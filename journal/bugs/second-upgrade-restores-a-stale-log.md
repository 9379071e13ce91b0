# A second upgrade restored the first one's log

**Found by** the tester of the operator's tools, a model.

**How it showed.** An upgrade was undone from a backup. The next one deleted all that 82a61bc had confirmed in between.

**Cause.** Any store of format 3 was taken for the beginning of its farm's log.

**Fix.** The objects' mark carries the store's format, which an earlier release drops as it leads. The log is then stale, and is begun again from the store.

**Test.** `what_an_earlier_release_stored_after_an_undone_upgrade_is_kept`.

**Cost.** A field in the mark.

**What failed, or was rejected.** Comparing heads: a backup that has been used since may still be at an earlier term than the upgrade was.
