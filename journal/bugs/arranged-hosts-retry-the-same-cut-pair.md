# An episode that only one host could lead retried the same cut pair for ever

**Found by** the tester of the record and the controller, a model.

**How it showed.** Only one host had the first member's program, and a second was cut off from its peers. The episode was tried on those two without end, though the third worked.

**Cause.** Where hosts have refused parts, the parts were matched to the first hosts by name, so the draw that follows a lost peer played no part.

**Fix.** Hosts are matched in the order of that draw, and suspects last. Those that have room are tried first, or the episode could wait for a full host beside an idle one.

**Test.** `it_finds_them_too_if_only_one_host_can_run_its_first_part` and `an_episode_that_only_one_host_can_lead_does_not_wait_for_a_full_host_beside_an_idle_one`, in `farm/placing/tests/retries.rs`.

**Cost.** None.
