# A guest's U+FFFF made the JUnit file invalid

- **Found by:** The testers of bad input and limits, and of clients, which were models.
- **How it showed:** CI could read no episode's result.
- **Cause:** Only control characters were taken out, and XML also forbids U+FFFE and U+FFFF.
- **Fix:** Both are spelled out in the finished text, whichever field they are in.
- **Test:** `result_folders::junit_tells_how_each_command_ended`.
- **Cost:** None.
