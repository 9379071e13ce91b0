# A leader whose own disk stalled kept its agents

**Found by** a model, the tester of the core under faults.

**How it showed.** The flush of its note hung. Another controller took over, but the old one still said that it led and answered heartbeats, so its hosts were fenced and callers' clusters failed. It came with [a fix](store-that-loses-its-last-second-is-served.md), and was never released.

**Cause.** Each commit waited for the note with no bound, and meanwhile nothing renewed the lease or looked for rivals.

**Fix.** A commit waits 2 s for the note, or 20 s in a farm that is all in one folder, which has no rival. After that none waits until a write has ended. The leader goes on leading.

**Test.** `a_note_that_hangs_is_waited_for_only_once`.

**Cost and limits.** While the disk hangs, only other nodes remember the last commits, as when a note cannot be written. To end the term instead was rejected, since a farm's only controller would then serve nothing.
