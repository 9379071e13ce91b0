# `cp` turned times before 1970 into 1970

- **Found by:** The second tester of clients, which was a model, as a lead.
- **How it showed:** A member's file from 1969 was copied with the time 0.
- **Cause:** The guest's kernel sent 0 for a negative time.
- **Fix:** It sends the time in two's complement, and the agent writes that as GNU tar does.
- **Test:** `streams::a_copy_keeps_times_modes_and_link_targets_but_no_set_id_bit`.
- **Cost:** None.
- **Tried, and left:** Keeping such times in uploads too changed nothing, since a guest sees no time under 1 s in its image or `files`.
