# A driver that exits with 0 for a fault's `HUP` passes

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** A verdict member with `trap 'exit 0' HUP` passes though its check never ran.
- **Cause:** [The rule](driver-that-exits-0-for-a-faults-term-passes.md) knows only the signals that ask for an end.
- **Fix:** None: it is open. A test of a reload, which waits for its `HUP`, checks and exits with 0, makes the same run. No sweep draws `HUP`, so the doubt would fall only on tests that ask for it. It was not built.
- **Test:** Its script, in `reproducers/open`.
