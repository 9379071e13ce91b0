# Output after a command's exit

A command may leave a filter that has yet to write its output, or a daemon that holds the pipes for ever. Both kinds of `exec` waited a fixed time and kept the exit code, so a slow filter gave a short file and 0.

| way | what comes of it |
|---|---|
| Wait for the pipes, as `ssh` does | `sh -c 'daemon &'` hangs |
| Fail at every cut | A quiet daemon, which loses nothing and works today, fails its test |
| Wait while output comes, and fail at any cut but after silence | Chosen at first. `(sleep 8; echo last) &` lost its line with 0, and so did any child of a frozen member |
| Have the kernel look for a child whose input is a pipe with no writer | Not built. It knows a silent `sort`, and no other child that has more to say |
| Have the kernel look for signs of a daemon, wait for all else, and fail at any other cut | chosen |

The silence is the earlier wait: 2 s for a caller, and 5 s for a driver. The bounds of 10 s and 60 s were chosen and not measured; a caller's is real time, and a driver's is skipped.
A code other than 0 stands, since it is no success anyway. The agent makes the error, so callers of the API get it too.

The signs are a socket that serves, a session that it leads, a standard output in a file, and an ignored `SIGHUP`. A miss now costs an error that says what to do, where it cost output.
What a daemon prints after its silence is still dropped, with a notice, and so is what the script that started it prints. Released drivers start servers that way.
