# A passing shortage made a kind need a whole host for good

**Found by** the tester of the operator's tools, a model.

**How it showed.** After another program had held memory for seconds, an episode of 100 MiB never started beside a paused cluster, with 295 MiB free.

**Cause.** The host's whole memory was learnt as the kind's size, even where no larger host existed.

**Fix.** That is learnt only if the cluster had most of the host, and the farm has more to give. What others' memory taught is forgotten at the next verdict.

**Test.** In `farm/placing/tests.rs`: `a_shortage_that_no_other_host_could_mend_does_not_keep_a_kind_from_its_host`. The script passes too.

**Cost.** None.
