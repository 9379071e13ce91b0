# `branch.toml` ran another command than its branch

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** A variable's `{name}` was filled in when the file was read.
- **Cause:** Resolved words were written bare.
- **Fix:** Such a brace is written through the variable `brace`. The property test also found that shares lost their last digit in JSON, that two
  entries of `files` at one path became one, and that the API took bandwidths which no file can hold. All three are mended.
- **Test:** `derived::what_is_accepted_survives_being_spelled_out` in the episode crate.
- **Cost:** None measured. JSON's numbers are now parsed exactly.
- **Tried, and left:** An escape in the format would have changed what existing files mean.
