# Failing reads spare a shared volume, and the run passes

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** See its script.

**Cause.** Only writes and flushes tell the ledger that a shared volume was used. `mkdir` and `fallocate` do not either.

**Fix.** **Open.**

**Test.** Its script, in `reproducers/open`.

**Cost.** None yet.

**What failed, or was rejected.** Nothing has been tried.
