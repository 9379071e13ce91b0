# `exec` panicked if its controller died during its input

- **Found by:** The tester of the operator's tools, which was a model.
- **How it showed:** Exit code 101, in about one round of two.
- **Cause:** It sent the input's end on a sink that had failed.
- **Fix:** Nothing is sent after a failure.
- **Test:** `exec::tests::nothing_is_sent_after_a_failure_and_the_output_has_the_last_word` in the command.
- **Cost:** None measured.
