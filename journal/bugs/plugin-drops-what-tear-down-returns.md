# The plugin dropped what a `tearDown` returned

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A false pass. An `async` or `inlineCallbacks` `tearDown` of a Twisted test fails, and the test passes. A sound one that returns a `Deferred` fails with a dirty reactor. `self.tearDown(hard=True)` raises `TypeError`. The tests need not use Lockstep. 1c984cc6 brought it; 9b1f49ad is right.
- **Cause:** It replaced every `TestCase`'s `tearDown` with a function that took no arguments and returned nothing.
- **Fix:** It leaves `tearDown` alone, and wraps `_callTearDown`, by which `unittest` calls it.
- **Test:** `test_a_tear_down_runs_as_written_on_the_cluster_that_the_body_left`.
- **Cost:** That name is private. With a framework that does not call it, such as Twisted's, a clean-up's `remove()` hides a crash, as in 9b1f49ad.
- **What failed, or was rejected:** To pass arguments and result through was not built: a framework that asks whether `tearDown` is a coroutine function would still be misled.
