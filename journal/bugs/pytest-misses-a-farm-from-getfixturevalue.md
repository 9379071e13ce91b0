# pytest misses a farm from `getfixturevalue`

**Found by** the tester of the fixes to moves and clients, a model.

**How it shows.** A test that gets `lockstep_farm` in its body passes though its cluster broke an assertion.

**Cause.** The plugin begins to watch only if the fixture is in the test's `fixturenames`.

**Fix.** Every test has a watch, and any `lockstep_farm` joins it as it is made. Fixtures of a wider scope stay outside it, even if a test's body asks for them.

**Test.** `test_a_farm_that_a_test_asks_for_late_is_watched_and_an_optional_fault_need_not_act` in `python/tests/test_unseen_failures.py`.

**Cost.** An empty temporary file for each test. Not measured.
