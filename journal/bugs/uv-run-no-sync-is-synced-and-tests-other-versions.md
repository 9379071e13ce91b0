# `uv run --no-sync` was synced, and tested other versions

**Found by** a tester, a model.

**How it showed.** The user's environment was changed, and a suite that fails with the old version of a dependency
passed.

**Cause.** The environment was prepared without the command's flags.

**Fix.** The flags are passed on, and uv's help says which take values. If only a script runs uv, an environment that is
not as locked is refused.
[The design](../tests-project.md) has the options and the costs.

**Test.** `uv_prepares_the_environment_as_the_command_asks`.
