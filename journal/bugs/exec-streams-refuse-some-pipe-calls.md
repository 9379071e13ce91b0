# The streams of `exec` refused some calls that pipes take

- **Found by:** A model, beside [Java's trouble with the same streams](java-cannot-read-the-input-of-exec.md).
- **How it shows:** `fstat` calls them pipes, but `F_GETPIPE_SZ` gives `EBADF`. A `splice` from the input to a file or to the output, or from a file to the output, gives `EINVAL`. One from the input to a real pipe works.
- **Cause:** They are the ends of a channel, and only pass for pipes.
- **Fix:** They are [real pipes](../exec-pipes.md).
- **Test:** `exec_output::a_commands_streams_take_the_calls_that_pipes_do`.
