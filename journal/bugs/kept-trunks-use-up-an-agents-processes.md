# Kept trunks could use up an agent's processes

**Found by** the tester of the core under faults, a model, as a lead.

**How it showed.** Under a limit of 120 processes, an idle agent kept three trunks of six members each. A batch that waited or failed for that was not run.

**Cause.** As for [descriptors](kept-trunks-use-up-an-agents-descriptors.md): no cap on kept trunks followed the limit.

**Fix.** They hold at most a sixteenth of the tightest limit. That comes out of the eighth that is never offered to clusters.

**Test.** `kept_trunks_have_only_processes_that_are_not_offered_to_clusters`.

**Cost and limits.** Under a low limit fewer are kept, and programs that outgrow their measure have half the slack.

**What failed, or was rejected.** Dropping trunks as clusters need processes: an agent does not know beforehand how many a guest will start, and one refusal fails the cluster.
