# A restored `up` refused every team's token

**Found by** a model that tested the operator's tools. It had drawn a new token of its own.

**Cause.** That is kept beside the store, and the backup lacked it.

**Fix.** A backup by `--data` to a folder has it, for its owner alone, and a restore puts it back if it is missing.

**Test.** `a_backup_of_up_has_its_token_for_its_owner_alone`. It fails on 9b1f49ad.

**Cost and limits.** A backup in a bucket does not get it, since whoever reads that could then run programs on the farm.
