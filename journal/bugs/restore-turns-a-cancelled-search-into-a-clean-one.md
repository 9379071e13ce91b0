# A restore turned a cancelled search into a clean one

- **Found by:** The tester of the operator's tools, a model.
- **How it showed:** A search of ten minutes was cancelled after 8 s, and a backup from before that was restored. It was `finished`, and `collect` exited with 0.
- **Cause:** Its last snapshot said that it had ended, but not why, and the restored store did not know of the cancel.
- **Fix:** The snapshot says so, and the batch ends as cancelled again. One of an earlier version counts as cancelled if the search had more to look for and time left.
- **Test:** `a_search_that_a_later_copy_of_the_store_saw_to_its_end_ends_as_it_did_there`. The tester's script passed too.
- **Cost:** One optional field in the snapshot.
- **Limit:** A shrink or a retry that an earlier version cancelled still ends as `finished` after such a restore, with the status that it had.
