# `farm.run` gave only the passes of a command that was killed

- **Found by:** The tester of clients, which was a model.
- **How it showed:** Of two episodes it gave the one that passed, and raised nothing.
- **Cause:** It raised only if there was no output, or an error on standard error.
- **Fix:** Python has [one way to run a command](../python-commands.md), which raises on any exit that is no verdict.
- **Test:** `test_commands.py`, `test_a_command_that_dies_after_a_pass_raises`.
- **Cost:** None that was measured.
