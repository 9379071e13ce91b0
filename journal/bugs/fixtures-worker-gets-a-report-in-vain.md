# A worker that a fixture forked got a report in vain

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A false failure. The body has a fixture's pool run `farm.start(...).wait()`, and asserts that the outcome is `fail`. The plugin fails the test, and advises `wait()`. 214ac94f brought it; 9b1f49ad is right.
- **Cause:** The worker inherited `is_listening = False`, so `Watches.tell` did nothing, but `note_start` passed its cluster on.
- **Fix:** That part of 214ac94f is undone.
- **Test:** `test_a_forked_workers_report_neither_excuses_nor_blames`.
- **Cost:** [A worker's cluster that has no block](pytest-misses-a-forked-workers-cluster-with-no-block.md) is not judged.
