# Python has one way to run a command

Six bugs came from one line of `Connection.run`, which took any output for success, and from a second copy of it in `download`. `commands.run` replaces both.

**Is the answer whole?** A closing line on standard output would say so, but users' programs read `run --json` as one report a line. The exit code already comes last, and a dead process cannot fake it.
So 0 is an answer, and another code only where the caller names it: 1 and 3 for a batch if no error was printed, or a code that the command's one JSON value bears out.

**Ending with the caller.** None of the rejected ways was built.

| way | why not |
|---|---|
| a pipe as standard input, as `up` and `forward` have | `exec` needs its input |
| `PR_SET_PDEATHSIG` | a wrapper script in `LOCKSTEP_BINARY` would be the parent, and lives on |
| a pidfd of the process in `LOCKSTEP_CALLER` | chosen |

Commands get a session of their own. Otherwise a terminal's Ctrl-C and Python's SIGTERM would be two interrupts, and the second leaves without saving. So Ctrl-Z no longer suspends a command.
