# A version manager's shims hid Go and named tools

**Found by** a tester, a model.

**How it showed.** With shims for Go and Python in one folder, `tools = ["go"]` had no effect.

**Cause.** A folder of `PATH` had one real folder, and every unknown shim was taken for pyenv's.

**Fix.** The real program is kept for each shim, and a named shim's manager is asked for it.
[The design](../tests-project.md) has the options and the costs.

**Test.** `each_shim_runs_its_own_managers_program`.
