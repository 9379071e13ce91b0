# One large episode kept its whole kind from starting

**Found by** the second tester of the operator's tools, a model.

**How it showed.** Other programs held 60% of the only host. After one episode ran short there, small ones with the same prefix never started, even once it was deleted. With one job, a starved branch also held up its siblings.

**Cause.** The memory to wait for was kept for the kind, which ignores late members and faults. Only a verdict cleared it, and none could come.

**Fix.** It is kept for the slot, and lapses after 5 s for each attempt lost. Those attempts count only if its caps exceed its hosts' memory. A trunk passes over a starved branch, and is given up if only such are left. A shortage of memory beside another agent's work on the same machine no longer counts as the episode's own.

**Test.** In `farm/placing/tests/retries.rs`: `a_starved_branch_holds_up_neither_its_siblings_nor_its_kind`, `starving_uses_up_attempts_only_if_the_host_could_not_hold_the_caps` and `a_shortage_beside_another_agents_work_on_one_machine_is_not_the_episodes_own`.

**Cost.** Each episode of a kind finds the shortage for itself. One with such caps gets `cluster-failed` after 30 attempts, which by the sum of the waits takes at least 36 minutes, though it might pass later. Any other is tried about once a minute for as long as the others hold the memory. A stored loss gains `would_fit`.

**What failed, or was rejected.** At first every such attempt counted, so a long spell of another program would have failed small episodes.
