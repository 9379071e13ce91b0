# A member that was frozen in its skew never ran, and passed

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** The freeze came 1 µs after its start. 9b1f49ad passes too.
- **Cause:** [The rule](member-frozen-from-its-start-never-runs-and-passes.md) leaves out the up to 5 ms that a command waits before it begins.
- **Fix:** The kernel tells of a freeze that finds the command in its first skew, and a verdict during that freeze is `incomplete`. A caller's cluster was left as it was, [wrongly](started-cluster-passes-though-a-freeze-kept-a-member-from-running.md).
- **Test:** `a_member_that_is_frozen_in_its_skew_has_not_started_until_it_is_let_go`.
- **Cost:** None.
