# A Compose run passed before its tests had ended

**Found by** a model that tested verdicts. A test service that fails after three minutes passed after the default two.

**Cause.** A run passed if nothing had failed by its end, and a test cannot be told from a server.

**Fix.** An episode says whether its `duration` is the default. If so, it owes a verdict member, a test command or an assertion on any part, unless every service has run to its own end.

**Test.** `compose::ledger::the_default_duration_alone_is_no_test`.

**Cost.** `run` and `search` of a bare Compose file with a server need `--duration`. Eight of the project's own tests did.
