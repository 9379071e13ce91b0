# JUnit dropped the tests of a driver that had not exited

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** The report was all green beside a file with a failed test.
- **Cause:** Only members with an exit code other than 137 were read.
- **Fix:** Every member is read. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `failures::junit_has_a_members_failed_tests_however_its_command_ended`.
- **Cost:** `--junit` reads up to 64 MiB of each server's output too. Not measured.
