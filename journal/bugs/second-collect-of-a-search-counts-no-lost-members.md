# A second `collect` of a search counted no lost members

- **Found by:** A model, by reading.
- **How it showed:** The headline of a saved run would lose its count. It was not shown with real losses, since a search keeps such a run only after 30 of them.
- **Cause:** The count came with the download, and a finding that is saved already is not fetched again.
- **Fix:** It is then taken from the folder's record, as `explain` takes it.
- **Test:** `search::a_finding_that_is_saved_already_still_counts_its_lost_members`, which takes a member out of a saved record.
- **Cost:** One more reading of `record.json`.
- **On the old code:** The new test fails at its own assertion on a build of a6def2a0.
