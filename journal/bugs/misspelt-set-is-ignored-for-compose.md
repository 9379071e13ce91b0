# A misspelt `--set` is ignored for a Compose file

- **Found by:** A tester of other models' work, which was a model.
- **How it showed:** A plain episode refuses a variable that it lacks. A Compose file ran with its defaults, and passed. A misspelt `--profile` left the tests' service out in the same way.
- **Fix:** The reader notes each name that it looks up, also in `.env`, in `env_file`s and in defaults that are not needed, and any other is refused. So is a profile that no service has.
  Searching the files for the word was passed over: it accepts `--set A=2` beside `environment: [A=1]`, which it does not change.
- **Test:** `a_variable_or_a_profile_that_no_file_uses_is_refused`.
