# Output after a command's exit

A command may leave a filter that has yet to write its output, or a daemon that holds the pipes for ever. Both kinds of `exec` waited a fixed time and kept the exit code, so a slow filter gave a short file and 0.

| way | what comes of it |
|---|---|
| Wait for the pipes, as `ssh` does | `sh -c 'daemon &'` hangs |
| Fail at every cut | A quiet daemon, which loses nothing and works today, fails its test |
| Wait while output comes, and fail at any cut but after silence | chosen |
| Have the kernel look for a child whose input is a pipe with no writer | It would know a silent `sort` from a daemon. Not built: it needs a new message, and `daemon | logger` needs a rule too |

The silence is the earlier wait: 2 s for a caller, and 5 s for a driver. The bounds of 10 s and 60 s were chosen and not measured; a caller's is real time, and a driver's is skipped.
A code other than 0 stands, since it is no success anyway. The agent makes the error, so callers of the API get it too.

A child that pauses for longer than the silence is still taken for a daemon. Its later output is dropped, with a notice.
