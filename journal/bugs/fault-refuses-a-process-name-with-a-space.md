# `fault` refused a process whose name has a space

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A `signal` for `npm start` was refused, even when it was written as in an episode file.
- **Cause:** The command took quotes, braces, commas and spaces for the shell's leavings, everywhere. A process named `port` was also taken for a key.
- **Fix:** A process's name is kept whole if it is in quotes, or is an argument of its own.
- **Test:** `a_process_may_have_any_name`.
- **Cost:** None.
- **Tried, and left:** Passing on any text that is valid TOML would refuse `signal = 9`, which works today.
