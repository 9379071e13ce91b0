# A slow backup of a running search named findings that it lacked

**Found by** the tester of the record and the controller, a model.

**How it showed.** A copy listed `v1/` and then read it, while a search made a finding. After a restore, `collect` exited with 2 and "no cluster has the id".

**Cause.** The mend of [slow-backup-loses-a-running-search](slow-backup-loses-a-running-search.md) takes the search's spare snapshot, which is newer than the listing.
Its findings were kept with no look at whether their results were there.

**Fix.** A leader that takes up a search looks for each finding's report, record and output. One that lacks any is run again from its seed and faults, even if the search had ended,
and the first run that fails the same way takes its place. So the last snapshot now holds the search's state, and a retry keeps its findings' faults.
`collect` writes the findings that are intact, names the others, and exits with 3.

**Test.** `a_finding_whose_results_a_copy_lacks_is_run_again`, `a_finding_whose_results_are_lost_is_run_again_long_after_the_time_is_up` and
`collect_writes_the_findings_that_are_intact_and_names_one_that_is_lost`.

**Cost.** Four reads for each finding of a running search at a change of leader, and a larger last snapshot. Snapshots gain fields. Not measured.
A failure that does not come again in 20 runs stays without results, and so does one in a last snapshot, or of a retry, that an earlier version stored.

**Rejected.** Passing over such a spare would lose the findings that callers had seen before the backup. Keeping every run until its batch goes would take unbounded room.
