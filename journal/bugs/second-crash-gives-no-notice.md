# A second `crash` did nothing, and did not say so

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** Two `crash` faults of one member gave no notice, where two `kill` faults give one.
- **Cause:** The agent knew only whether a member was on.
- **Fix:** It notes a crash until the next `relaunch`, power loss or `exec`. A `crash` in that time gives a notice.
- **Test:** `mishaps::a_crash_of_a_member_that_is_still_crashed_says_that_it_did_nothing`.
- **Cost:** A search does not count such a fault as met.
- **Left:** A `crash` of a member whose processes have all ended by themselves gives none.
