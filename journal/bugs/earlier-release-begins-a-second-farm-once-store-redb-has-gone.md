# An earlier release began a second farm once `store.redb` had gone

**Found by** a model that tested the store, restores and backups. 4f9a60a0 served an empty farm in the upgraded folder, and confirmed batches.

**Cause.** Only the head in that file stopped it, and the runbook let the file go.

**Fix.** Each start leaves a line of text under that name if there is no such file, which 4f9a60a0 refuses. The runbook now keeps `log/`, which does the same for etcd.

**Test.** `each_start_leaves_a_file_that_earlier_releases_cannot_take_for_a_store`. It fails on 9b1f49ad. The tester's script shows the refusal itself, with that release.

**Cost and limits.** Nothing guards the time between deleting the file and the next start. No mark among the objects would do: 4f9a60a0 only warns of one that it does not know. The case of etcd was not run.
