# A commit was confirmed though its flush had failed

**Found by** a model that tested the store, restores and backups. With every flush of the log's folder failing, the leader went on.

**Cause.** The second try found its name taken, and read its own bytes back from the page cache.

**Fix.** A write that finds its name taken flushes too. A new folder whose flush fails is removed again, and the folders of a new store or backup are flushed into their parents.

**Test.** `nobody_leads_on_a_folder_that_cannot_be_flushed`. It fails on 9b1f49ad. The flushes of new folders have no test.
