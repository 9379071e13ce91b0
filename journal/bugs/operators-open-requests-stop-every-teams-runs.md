# The operator's open requests stopped every team's runs

**Found by** a model, the tester of the fixes to the store and the guards. With 270 log followers at a limit of 1,024 files, another team's episode with `files` did not start. It came with [the limit on open requests](../one-caller-against-all.md), and was never released.

**Cause.** Agents fetch uploads by the callers' route, with the farm's token, and so were refused along with the operator's callers.

**Fix.** A fetch of an upload with the farm's token does not count. By a reading, agents ask for nothing else outside `/v1/link/`.

**Test.** `agents_fetch_uploads_though_the_operators_callers_are_refused`.

**Cost and limits.** The operator's own fetches of uploads have no limit. A route of their own for agents was rejected, since those of the last release would not use it.
