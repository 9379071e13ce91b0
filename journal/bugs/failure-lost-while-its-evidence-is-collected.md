# A failure that was lost while its evidence was collected ran again, and passed

- **Found by:** The tester of evidence, a model. It was never released.
- **How it showed:** On 9bdbe8e1 an episode failed, and its `on_failure` took a while. A drain's deadline, SIGTERM to the agent or the agent's death came meanwhile. The episode ran again on another host, passed, and `collect` exited with 0.
- **Cause:** For up to two minutes only the agent knew of the verdict, and the leader saw a running cluster that would not move. Only failures spend that time, so the loss favoured passes.
- **Fix:** The agent reports the failure with its load before the commands start. A drain's deadline then ends only the collection. An attempt that is lost all the same is marked, and a later pass is `incomplete`.
- **Test:** `evidence_and_faults.rs`.
- **Cost:** One more write to the store for each such failure. The first fix kept the news only in the leader's memory, so it was still lost if the leader and the host died together. A failure with no `on_failure` stayed unknown to the leader until its hand-in, up to [a later change](../failures-stand.md).
