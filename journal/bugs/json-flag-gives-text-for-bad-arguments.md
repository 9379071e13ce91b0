# With `--json`, a bad argument's error was plain text

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A caller could not parse standard error.
- **Cause:** The parser of arguments printed its own errors.
- **Fix:** `arguments::parse` reports them as any other failure if `--json` comes before `--`.
- **Test:** `result_folders::with_json_a_bad_argument_is_told_as_json`.
- **Cost:** None.
