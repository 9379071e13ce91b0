# A mute of a service's exit muted its test commands

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** With `mute = ["db exited with 1"]`, a check that always failed gave exit code 0.
- **Cause:** The pattern was looked for anywhere in the reason.
- **Fix:** It must take in the command's name, in the reason or in the assertion's message.
- **Test:** `a_mute_covers_only_the_test_command_that_it_names`.
- **Cost:** None.
