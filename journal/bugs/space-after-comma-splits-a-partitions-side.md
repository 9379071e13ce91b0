# A space after a comma split a partition's side

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** `partition a, b c` made three sides.
- **Cause:** Every space parted sides.
- **Fix:** One beside a comma does not.
- **Test:** `action::tests::words_mean_what_the_files_syntax_does` in the command.
- **Cost:** None measured.
