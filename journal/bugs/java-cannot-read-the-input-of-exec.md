# Java could not read the input of `exec`

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** `System.in.read` threw "Illegal seek".
- **Cause:** A channel's ends pass for pipes, but refused `FIONREAD`. The JVM then tries `lseek`. A member's own output refused it too.
- **Fix:** All answer it as a pipe does.
- **Test:** `a_command_is_told_how_much_input_waits` in `streams.rs`. **Cost:** none known.
- **Later:** [Other calls were refused too](exec-streams-refuse-some-pipe-calls.md), until the streams became real pipes.
