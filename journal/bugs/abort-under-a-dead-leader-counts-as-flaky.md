# An attempt that a dead leader had aborted made its episode flaky

**Found by** the tester of CI, a model.

**How it showed.** `test_every_promise_holds_under_faults` failed in 2 runs of 5, with `flaky: ['the cluster was removed']`.

**Cause.** Why a leader gave a cluster up was only in its memory. The next leader had the part's words, and took all words that it did not know for the episode's own failure.

**Fix.** Every ending has a typed `Cause`, set where it arises. An aborted part says `aborted`, which is the farm's doing and uses no attempt.

**Test.** In `farm/placing/tests.rs`: `what_a_dead_leader_aborted_is_not_the_episodes_failure`.

**Cost.** The link's version is 4. Records, recordings and lost attempts gain a field. `Record::cause` reads older records by their words.

**What failed, or was rejected.** The tester's patch excused two more sentences, and was not taken.
