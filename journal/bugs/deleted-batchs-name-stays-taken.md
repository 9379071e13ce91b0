# A deleted batch's name stayed taken

**Found by** a model that tested the store, restores and backups. Behind 50,000 verdicts on S3, `run --batch` gave up.

**Cause.** The keys under its name were the list of what to delete.

**Fix.** One commit moves that list to a record under the batch's folder. A submission does that itself if the sweeper has not.

**Test.** `a_removed_batchs_name_is_free_before_its_results_have_gone`. It was not run on 9b1f49ad.
