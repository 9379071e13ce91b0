# SIGKILL of `hold`'s whole group leaves a daemon

**Found by** a tester of [the fix for a killed `hold`](ctrl-c-of-hold-leaves-its-commands-children.md), a model. It is open.

- **It shows** if the command has started a process in a group of its own, and the group of `hold` gets SIGKILL. That process runs on while the cluster warps.
- **Cause:** Both of `hold`'s processes are in that group, so that the terminal's signals and job control reach the command as usual. Nobody is left to kill the rest.
- **Argued, and not built:** A PID namespace would end them all, but would change the ids and the user that the command sees. A control group needs rights that most users lack.
  A keeper in a group of its own would outlive this signal, at the price of passing on the terminal and job control by hand.
- **Test:** `reproducers/open/killed-group-of-hold-leaves-a-daemon.sh`.
