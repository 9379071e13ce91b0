# `--duration` timed out where the key passed

**Found by** the tester of verdicts, a model.

**How it showed.** The run waited for a `setup_complete` that nobody was to send.

**Cause.** The default `setup_wait` was derived from the file, and the flag changed the duration afterwards.

**Fix.** The flag edits the parsed file, before any default is derived. No default follows from the other flags.

**Test.** `the_flag_and_the_key_of_a_duration_give_the_same_episode`.

**Cost.** None.
