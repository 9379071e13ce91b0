# Restored results were deleted at once

**Found by** a model that tested the operator's tools. They were older than `--retention`.

**Cause.** It counted from their end alone.

**Fix.** It counts from the last restore, if that is later.

**Test.** `the_backup_of_9b1f49ad_opens_whole_though_it_is_older_than_the_retention`. It fails on 9b1f49ad.

**Cost and limits.** For one retention after a restore nothing expires, so the store may grow to twice its size.
