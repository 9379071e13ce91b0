# After a cold restore, a search's reported failure was gone

**Found by** the tester of the operator's tools, a model.

**How it showed.** A store that had been copied while its controller was stopped was put back. The search ended without the failure that it had reported.

**Cause.** A later snapshot was looked for only if the named one was gone, and the last of each term is never deleted.

**Fix.** Snapshots are ranked by how many leaders have gone on from one, and then by the search's own time. The highest is taken. The store keeps the rank too, so that a search whose latest snapshot is away waits for it, and does not go on from an earlier one.

**Test.** `a_search_goes_on_from_its_latest_snapshot_and_from_no_earlier_one`.

**Cost.** Two stored fields. A takeover reads one snapshot for each earlier term of a running search. A search whose latest snapshot is lost for good must be cancelled.

**What failed, or was rejected.** Objects' dates do not survive a copy. Terms' numbers are given out again by a restored store.
