# A history in which nothing worked passed

- **Found by:** A model that tried Lockstep on databases.
- **How it showed:** The server never listened, all 100 operations raised, and the run passed. So did two drivers' halves of one history, and a stale read after refused writes.
- **Cause:** A history with no returns is linearizable, and it counted as a check that held.
- **Fix:** See [the decision](../histories-that-prove-nothing.md).
- **Test:** `test_only_an_operation_of_unknown_outcome_explains_a_read_and_one_must_complete` and `a_history_that_two_members_share_is_no_pass_on_one_host_or_two`.
