# The streams of `exec` refuse some calls that pipes take

Open. Its script is in `reproducers/open`.

- **Found by:** A model, beside [Java's trouble with the same streams](java-cannot-read-the-input-of-exec.md).
- **How it shows:** `fstat` calls them pipes, but `F_GETPIPE_SZ` gives `EBADF`. A `splice` from the input to a file or to the output, or from a file to the output, gives `EINVAL`. One from the input to a real pipe works.
- **Cause:** They are the ends of a channel, and only pass for pipes.
- **Attempts:** none.
