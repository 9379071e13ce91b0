# `rdrand` after some self-checks spoils a replay silently

**Found by** the tester of the fixes to guests, a model.

**How it showed.** A replay differed, with no word in the report, after a check that read its code backwards, after over 64 checks, and after pages were dropped.

**Cause.** The marks on such instructions were not put back.

**Fix.** The last two are mended. **A backward read is open.** [The first bug's file](rdrand-after-a-self-check-spoils-replay-silently.md) has the design.

**Test.** Its script, in `reproducers/open`.

**Cost.** Not measured.

**What failed, or was rejected.** See that file.
