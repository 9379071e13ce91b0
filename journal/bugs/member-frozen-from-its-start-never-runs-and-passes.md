# A member that was frozen from its start never ran, and passed

- **Found by:** The tester of verdicts, a model.
- **How it showed:** The freeze lasted until the verdict.
- **Cause:** Its start had come due, which counted as its having started.
- **Fix:** It does not while a freeze from that time or before is in force.
- **Test:** `a_member_that_is_frozen_from_its_start_has_not_started`.
- **Cost:** None.
