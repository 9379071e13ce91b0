# pytest had an error with a farm for each test

**Found by** the tester of the fixes to verdicts, `retry` and clients, a model.

**How it showed.** With a `lockstep_farm` fixture of function scope, a sound test's teardown raised `RuntimeError`.

**Cause.** Since [the watch no longer depends on that fixture](pytest-misses-a-farm-from-getfixturevalue.md), it ended after the farm had closed.

**Fix.** Such a farm ends the watch before it closes.

**Test.** `test_a_farm_of_one_test_is_judged_before_it_closes`.

**Cost.** None.

**What failed, or was rejected.** Nothing.
