# SIGKILL of `hold`'s whole group left a daemon

- **Found by:** A tester of [the fix for a killed `hold`](ctrl-c-of-hold-leaves-its-commands-children.md), a model.
- **How it showed:** The command had started a process in a group of its own, and the group of `hold` got SIGKILL, as from `timeout -s KILL`. That process ran on while the cluster warped.
- **Cause:** Both of `hold`'s processes were in that group, so that the terminal's signals and job control reach the command as usual. Nobody was left to kill the rest.
- **Fix:** A third process, the guard, stands between the two. It starts the keeper in the group, then leaves the session, and kills what it adopts when the keeper dies of a signal.
  A new session, and not only a new group, leaves the rules for orphaned groups as they were.
- **Test:** `mishaps::a_signal_that_ends_a_hold_and_its_command_together_leaves_no_child` now also sends SIGKILL and SIGPROF. It waited for the keeper to be a zombie, and now waits for the guard's end,
  since the guard reaps the keeper. The reproducer failed before the fix and passed after it.
- **Cost:** One more start of the program for each `hold`; not measured.
- **Left:** The instant between the keeper's start and the guard's `setsid`, and whoever kills all three processes by name.
- **Wrong guess:** That a process outside the group would have to pass on the terminal and job control by hand. It only has to leave after it has started its child.
- **Argued, and not built:** A PID namespace would change the ids and the user that the command sees. A control group needs rights that most users lack. If the keeper itself left the group,
  it could not tell a command that Ctrl-C ended from one that ended by itself.
- **Checked by a model that did not write it:** The changed test is as strict, and wider. That model also found [a hang that the fix had brought](stopped-and-continued-hold-never-ends.md).
