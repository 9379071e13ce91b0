# A cut of 3 s between agents failed the whole queue of spread episodes

**Found by** the tester of the core, a model.

**How it showed.** 56 to 60 of 60 episodes got `cluster-failed`, each after four attempts in under half a second.

**Cause.** A broken stream was reported by the part itself, so it counted as the episode's own failure. Attempts had no wait between them.

**Fix.** A lost peer uses no attempt, unless another part gives a cause of its own. The batch backs off from 0.1 s to 10 s, and says why. A peer that sends nonsense, or a backlog of 1 GiB, still counts towards the 30.

**Test.** In `farm/placing/tests.rs`: `no_number_of_broken_links_or_outages_uses_up_an_episodes_attempts` and `a_batch_waits_out_the_farms_trouble_and_says_why`.

**Cost.** A batch may idle for up to 10 s after a long cut. On hosts that can never reach each other, a spread episode waits for ever, and says so.

**What failed, or was rejected.** A wait for each episode was rejected: the rest of the queue would take the free room, and fail as fast.
