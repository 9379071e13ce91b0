# `rdrand` spoiled a replay, and the report did not say so (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A run was called replayable, and its replay differed.
- **Cause:** `rdrand` cannot be made to trap.
- **Fix:** It is [marked](../telltales.md) as its file is mapped, and a run that comes to a mark says that it cannot be replayed.
- **Test:** `telltales::a_run_that_uses_any_other_says_that_it_cannot_be_replayed`.
- **Cost:** Up to 10% on an `exec`, and 4% on an episode.
- **Tried, and left:** Generated code is not searched, and the case stays open for that.
