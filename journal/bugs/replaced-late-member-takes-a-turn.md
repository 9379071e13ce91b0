# A kept trunk's dropped guest took its replacement's turn

**Found by** the tester of CI, a model.

**How it showed.** 0.7% of runs from a kept trunk on a crowded host lost an attempt, or hung for two minutes.

**Cause.** A sequel copied every member, and then replaced the late ones. Until the host had killed such a copy, it slept at the same door as its replacement.

**Fix.** A sequel gets no copy of a member that it launches anew.

**Test.** The `kept_trunks` tests showed it now and then. `reproducers/mended` has the case that starves the sandbox's init, and showed it within two runs.

**Cost.** None: it saves those forks.
