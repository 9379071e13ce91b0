# Python gave Compose an old environment

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A variable that was set after the `Farm` was made had no effect, and a broken version passed.
- **Cause:** The environment was copied once.
- **Fix:** It is read for each command. Python also takes `images`, which the tester's script had to pass through a wrapper.
- **Test:** `test_commands.py`, `test_a_compose_file_gets_the_calls_variables_and_images`.
- **Cost:** None that was measured.
