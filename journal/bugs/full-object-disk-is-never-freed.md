# A full object store was never freed

**Found by** the tester of the operator's tools, a model.

**How it showed.** `cancel --delete` and retention freed nothing, and the queue stood still.

**Cause.** A sweep began by writing the mark, and stopped if it could not.

**Fix.** What a key names is deleted whatever else fails, and one batch's failure does not hold up the next. A mark that cannot be written is only logged.

**Test.** `deleting_a_batch_frees_a_full_disk`.

**Cost.** None.
