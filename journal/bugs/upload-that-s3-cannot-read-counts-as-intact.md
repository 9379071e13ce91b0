# An upload that S3 could not read counted as intact

**Found by** a tester of the controller, a model.

**How it showed.** Its GET kept giving 500 while its HEAD worked. `run` did not send it again, and its episodes lost one attempt after another.

**Cause.** A file was noted as damaged only once its body had begun.

**Fix.** A read that is refused, whole or of a chunk, notes it too.

**Test.** `a_file_that_can_be_described_but_not_read_counts_as_missing`.

**Cost.** If it becomes readable again with no new upload, its batch waits up to a minute longer.
