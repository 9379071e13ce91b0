# `version = 1.10` ran version 1.1

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** The episode tested another program, and passed.
- **Cause:** A value without quotes was parsed and printed again.
- **Fix:** Its text is taken from the file.
- **Test:** `files::a_variable_without_quotes_is_put_in_as_it_was_typed` in the episode crate.
- **Cost:** `1_000` and `0x10` are no longer turned into plain numbers.
