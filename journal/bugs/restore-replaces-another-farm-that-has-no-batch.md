# A restore replaced another farm that had no batch

**Found by** a model that tested the operator's tools. Its teams' tokens were gone.

**Cause.** Only batches and clusters counted as work.

**Fix.** Tokens and shares count too.

**Test.** `a_restore_replaces_neither_a_backup_nor_a_farm_that_has_only_tokens`. It fails on 9b1f49ad.
