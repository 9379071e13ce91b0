# A member that is frozen in its skew never runs, and passes

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** The freeze came 1 µs after its start. 9b1f49ad passes too.
- **Cause:** [The rule](member-frozen-from-its-start-never-runs-and-passes.md) leaves out the up to 5 ms that a command waits before it begins.
- **Fix:** None: it is open, and none was tried. The kernel could tell of a freeze that finds the command still waiting.
- **Test:** `reproducers/open/member-frozen-in-its-skew-never-runs-and-passes.sh`.
