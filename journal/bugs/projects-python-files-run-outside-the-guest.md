# A project's `json.py` ran on the user's machine

**Found by** a tester, a model.

**How it showed.** `check --images` and `run` imported the project's module, with the shell's secrets in reach. An
innocent one ended the command with a traceback.

**Cause.** Python was asked where it lives from within the project, whose folder is first in its path.

**Fix.** The question takes that folder off the path before it imports anything, and `check` asks no toolchain and runs
no build.
[The design](../users-machine.md) has the options and the costs.

**Test.** `check_runs_nothing_of_the_project_and_run_none_of_its_modules`.
