# A full disk on a spread cluster's second host was blamed on the episode

**Found by** the tester of the record, a model.

**How it showed.** 12 of 12 episodes got `cluster-failed` with "lost host b: it closed the connection".

**Cause.** `Record::join` kept the first part's reason, which had only seen its peer go.

**Fix.** The merge ranks by `Cause`, so a part's own beats `lost-peer` and `aborted`. The lists of sentences are gone: a guest's kernel exits with the errno that its host gave, and the sandbox passes that on. The script passed before this, since a search of all parts' words had been added.

**Test.** `a_parts_own_cause_beats_what_its_peers_saw_in_any_order`, in `record/src/cause.rs`.

**Cost.** None beside the new field.
