# `farm.run` hid what a suite had skipped

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A linked folder of failing episodes went unmentioned.
- **Cause:** Standard error was read only for an error.
- **Fix:** Every notice becomes a `RuntimeWarning`: see [one way to run a command](../python-commands.md). Sockets that an upload leaves out, and a replay that is only partly checked, are notices too.
- **Test:** `test_commands.py`, `test_what_a_suite_skips_is_a_warning`.
- **Cost:** None that was measured.
- **Left as it was:** Links to folders are still skipped, as the manual says.
