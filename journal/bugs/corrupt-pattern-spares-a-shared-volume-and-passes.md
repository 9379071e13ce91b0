# A `corrupt` of own and shared files passes, though it spares the shared

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** See its script.

**Cause.** Any match on the member's own disk counts as having acted.

**Fix.** **Open.**

**Test.** Its script, in `reproducers/open`.

**Cost.** None yet.

**What failed, or was rejected.** Nothing has been tried.
