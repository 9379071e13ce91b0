# `lsl` spoiled a replay

- **Found by:** An earlier tester, which was a model.
- **How it showed:** A replay on another core differed.
- **Cause:** `lsl` gives the host's core, and does not trap.
- **Fix:** As for [`rdrand`](rdrand-spoils-replay-silently.md), whose open case covers generated code.
- **Test:** `telltales::a_run_that_uses_any_other_says_that_it_cannot_be_replayed`.
- **Cost:** As for `rdrand`.
