# A member's variable ran a command on the user's machine

**Found by** a tester, a model.

**How it showed.** `LOCKSTEP_NODE_PLAN` in a Compose `env_file` had `run` and `check --images` run a build of its
choice.

**Cause.** The loader passed its plans to the later stages in members' variables, which any file can set.

**Fix.** What a member needs from the user's machine is in `Member::needs`, which is in no format.
[The design](../users-machine.md) has the options and the costs.

**Test.** `no_variable_runs_a_command_on_this_machine`.
