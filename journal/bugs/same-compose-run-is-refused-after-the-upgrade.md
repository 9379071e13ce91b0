# The same `run` of a Compose file was refused after the upgrade

**Found by** the tester of the operator's tools, a model.

**How it showed.** 9b1f49ad accepted `run --batch nightly` of a file with a `tmpfs`. After the upgrade the same command exited with 3.

**Cause.** Episodes now say more of a service: mount flags, owners, unset variables and optional dependencies. The comparison with a stored batch left out only the new marks of faults.

**Fix.** It leaves those out too. Where a mended reading changes what runs, the batch truly differs, and the changelog says to `collect` it.

**Test.** `a_project_equals_what_version_3_made_of_it_but_for_what_that_could_not_say`.

**Cost.** None.

**What failed, or was rejected.** Nothing.
