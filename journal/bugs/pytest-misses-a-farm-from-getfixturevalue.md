# pytest misses a farm from `getfixturevalue`

**Found by** the tester of the fixes to moves and clients, a model.

**How it shows.** A test that gets `lockstep_farm` in its body passes though its cluster broke an assertion.

**Cause.** The plugin begins to watch only if the fixture is in the test's `fixturenames`.

**Open.** No fix was tried. The watch would have to begin for every test, and be handed to a farm that is made later, also by a user's own `lockstep_farm`.

**Test.** [Its script](../../reproducers/open/pytest-misses-a-farm-from-getfixturevalue.sh), which is expected to fail.
