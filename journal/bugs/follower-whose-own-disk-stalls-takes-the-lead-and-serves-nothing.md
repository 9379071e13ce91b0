# A follower whose own disk stalled took the lead and served nothing

**Found by** a model, the tester of the core under faults.

**How it showed.** It claimed the log when the leader was restarted, and renewed its lease for ever. The sound controller followed it.

**Cause.** A term waited for its first note with no bound.

**Fix.** [The same bound](leader-whose-own-disk-stalls-keeps-its-agents.md) as for a commit, after which it serves.

**Test.** `a_note_that_hangs_is_waited_for_only_once`.
