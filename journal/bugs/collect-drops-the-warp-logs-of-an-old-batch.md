# `collect` dropped the warp logs of a batch that 82a61bc had run

**Found by** a tester of the operator's tools, a model.

**How it showed.** It wrote no `warps.jsonl`, and exited with 0.

**Cause.** The record's `keep_warps` and `namesakes` were new, and read as empty.

**Fix.** They are taken from the submission when such a batch is opened, or first asked for by name.

**Test.** `a_batch_of_an_earlier_release_is_described_whole_and_is_known_when_it_is_submitted_again`.

**Cost.** One read for each such batch and term. Until then the list of batches shows the defaults for one that has ended.
