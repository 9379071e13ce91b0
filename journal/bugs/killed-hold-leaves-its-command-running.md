# SIGKILL or SIGQUIT of `hold` left its command running

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** The command ran on once the lease had ended, so the cluster could warp under it.
- **Cause:** The process that was to kill the command's family was the one that had died.
- **Fix:** A second process, the keeper, always starts the command, and kills the family when its starter dies. The starter keeps the lease, which outlasts it by seconds. If the keeper is killed, the starter kills the family.
  The keeper replaces the fresh process that `hold` used only when it had other children.
- **Test:** `mishaps::a_hold_that_is_killed_leaves_nothing_of_its_command`.
- **Cost:** One more process, whose start is under the hold; not measured. With `--json`, a command that cannot be started now gives its line with `exit_code` 2, beside the error.
- **Left:** The family outlives a SIGKILL of both processes, and one of the keeper if the starter has children of its own. A suspended `hold` loses its lease, and says so only when it goes on.
