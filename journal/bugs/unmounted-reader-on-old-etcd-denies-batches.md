# A controller with an old etcd and no mount denied confirmed batches

**Found by** the second tester of the operator's tools, a model.

**How it showed.** It did not lead, but answered 404 for a confirmed batch, and listed a cancelled one as running.

**Cause.** A controller that cannot lead shows the store with what its log adds. The bare folder had no log, so nothing seemed to be lacking.

**Fix.** It shows nothing while the log ends before the store's own entry.

**Test.** `a_store_that_cannot_be_written_is_not_shown_while_its_log_is_away`. `nothing_is_stored_where_a_late_mount_would_hide_it` asked for a batch's state from such a controller, which cannot know it.
On etcd it now asks for 503 with the reason, and is otherwise the same.

**Cost.** Reads get an error in that time too.
