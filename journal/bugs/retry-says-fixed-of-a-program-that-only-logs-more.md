# `retry` called a program fixed that only logged more

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** The new program failed 10 plain runs of 10, and `retry` exited with 0.
- **Cause:** Signs have only the 8th, 16th, 32nd ... line of a shape, and the nearest of those was taken for the cue, 20 s away.
- **Fix:** Each run notes every line near the next cue, and the new programs also get the unmoved plan. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `planted::no_change_that_keeps_a_bug_is_taken_for_a_fix`.
- **Cost:** The new programs get up to nine plans for each seed. The design has one measurement.
