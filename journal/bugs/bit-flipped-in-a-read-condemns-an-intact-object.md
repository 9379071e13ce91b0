# A bit that was flipped in a read condemned an intact object

**Found by** a model, by reading. Another then showed it with separate processes.

**How it showed.** A mock of S3 flipped a bit in some of its answers. `restore --as-it-is` exited with 0 and lost a batch, `backup` left a sound result out, and `collect` called one altered.

**Cause.** One reading that did not match its sum was taken for the object.

**Fix.** What does not match is read again first: the log, a backup's list, verdicts, episodes and sealed results. A stream that proves sound the second time ends as an outage does, so its reader asks again. A backup takes an object that has no sum only once two readings are alike.

**Test.** `a_bit_that_is_flipped_on_its_way_condemns_no_object` flips each read of a salvage, a backup and a status in turn.

**Cost and limits.** A damaged object is read up to four times, and a backup reads results of store format 1 twice. An upload is still judged by one reading. It then counts as missing, until it is sent again or is read again a minute later.

**What failed.** A model that tested this fix found that the reader of an ending did not ask again, so one bad reading of its own copy ended a backup with 3.
