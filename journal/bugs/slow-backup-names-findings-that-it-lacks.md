# A slow backup of a running search names findings that it lacks

**Found by** the tester of the record and the controller, a model.

**How it shows.** A copy lists `v1/` and then reads it, while a search makes a finding. After a restore, `collect` exits with 2 and "no cluster has the id".

**Cause.** The mend of [slow-backup-loses-a-running-search](slow-backup-loses-a-running-search.md) takes the search's spare snapshot, which is newer than the listing.
Its findings are kept with no look at whether their results are there.

**Not yet tried.** On taking a later snapshot, run again the findings whose results are missing, and have `collect` write the rest.

**Test.** `reproducers/open/slow-backup-names-findings-that-it-lacks.sh`.
