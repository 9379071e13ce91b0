# `run --batch` did not pick up a batch that 82a61bc had accepted

**Found by** a tester of the operator's tools, a model.

**How it showed.** The same command said `another batch has the id`.

**Cause.** Members gained a field, so the submission had another digest.

**Fix.** If the digests differ and the stored submission is not as this build would write it, the two are compared by value, with tables guessed for both if need be.

**Test.** `a_batch_of_an_earlier_release_is_described_whole_and_is_known_when_it_is_submitted_again`.

**Cost.** A submission under a name that is taken reads both. Files with hard links pack differently, and still count as another batch.
