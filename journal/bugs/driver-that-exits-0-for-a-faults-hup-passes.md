# A driver that exits with 0 for a fault's `HUP` passes

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** A verdict member with `trap 'exit 0' HUP` passes though its check never ran.
- **Cause:** [The rule](driver-that-exits-0-for-a-faults-term-passes.md) knows only the signals that ask for an end.
- **Fix:** [A signal that reaches a checker must be expected](../signals-to-checkers.md).
- **At 0ff946fc:** A test of a reload, which waits for its `HUP`, checks and exits with 0, makes the same run. No sweep draws `HUP`, so the doubt would fall only on tests that ask for it. It was not built.
- **Test:** `no_drawn_script_passes_after_any_signal_that_is_not_expected`.
