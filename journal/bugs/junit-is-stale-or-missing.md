# A failed command left an earlier green JUnit file, or none

- **Found by:** The testers of clients, and of bad input and limits, which were models.
- **How it showed:** With the farm down or a typing error, CI read the last run's report.
- **Cause:** Only the collecting of verdicts wrote the file.
- **Fix:** `Junit::around` wraps each command. It writes an error first, which stays if the command is killed, and the true report on every way out. A
  command line that cannot be read replaces the file too, if that is absent or XML.
- **Test:** `result_folders::junit_tells_how_each_command_ended`.
- **Cost:** `--detach` now writes errors to the file.
