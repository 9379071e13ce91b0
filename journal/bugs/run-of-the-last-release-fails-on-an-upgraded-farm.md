# The upgrade steps left callers for last, though old ones cannot collect

**Found by** the tester of the operator's tools, a model.

**How it showed.** `run` of 9b1f49ad exited with 2 on an upgraded farm, for any episode.

**Cause.** Results have the episode in format 4. The changelog warned only of `untried`.

**Fix.** The steps now upgrade callers together with the farm. The manual of 9b1f49ad already asks for one version everywhere, so the product is unchanged.

**Test.** None, since it needs that release's program.

**Cost.** None.

**What failed, or was rejected.** Nothing.
