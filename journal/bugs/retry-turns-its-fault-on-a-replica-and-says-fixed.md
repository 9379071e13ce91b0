# `retry` turned its fault on a replica, and said `fixed`

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** A primary that met its bug 10 s later was never hit.
- **Cause:** Any peer's line won if it was 5 s nearer.
- **Fix:** A peer takes a fault only if it fits the role as well, and each aim is also tried on the old members. A line that is out of reach gives `no_verdict`. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `planted::no_change_that_keeps_a_bug_is_taken_for_a_fix`.
- **Cost:** The new programs get up to nine plans for each seed. The design has one measurement.
