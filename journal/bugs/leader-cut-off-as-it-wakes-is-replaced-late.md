# A leader that is cut off as it wakes is replaced late

- **Found by:** A model that read the rule for takeovers, and then the outside check with long faults.
- **How it showed:** All controllers were paused for 5 s, and the leader was cut off as it woke. Another led after 10.2 s, where the check allows 10 s and 0ff946fc takes about 8 s.
- **Cause:** Every agent had asked the leader, and none had joined it yet. So its reach stayed at all of them for 5 s, and its rival began its probe of 1 s only after that.
- **Fix:** An agent's request counts for 4 s, and a rival probes at a tie.
- **Test:** `a_leader_that_is_cut_off_before_its_agents_have_joined_is_replaced_as_soon_as_any_other`, and `another_takes_over` in `checks/`.
