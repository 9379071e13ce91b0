# A run passed though its recovery action never ended

- **Found by:** The tester of aimed faults, which was a model.
- **How it showed:** A false pass. A member's own action had an `undo` that hung, so the fault stayed in force and no recovery was tested.
- **Cause:** Only an `undo` that exited with an error was [counted against the run](failed-recovery-action-passes.md).
- **Fix:** A run is `incomplete` if an `undo` is running at its verdict, as it is for a `run`. For a fault that a sweep generated, the branch is `untried`.
- **In sweeps:** That alone left a sweep passing, with only its other branches tried. The same held for an `undo` that always failed, and for a `run` that always hung.
  So a member's own action counts as tested only in a branch that missed nothing. A record does not say which fault kept a branch from passing, so this errs towards no pass.
- **Other ways:** A time limit for `undo` would be a guess, since adding a node can take minutes. It would also pass any run that ended before that limit.
- **Cost:** An `undo` that is only slow, and that starts just before the verdict, gives no pass either. The two cases look the same. An `undo` that is not yet due still costs nothing, like the end of any other fault.
- **Tests:** `a_recovery_action_that_is_still_running_at_the_verdict_is_no_pass` and `a_sweep_is_no_pass_if_one_of_the_members_own_actions_never_ends_well`.
