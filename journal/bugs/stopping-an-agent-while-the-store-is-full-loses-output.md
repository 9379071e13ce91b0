# Stopping an agent while the store was full lost output

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** SIGTERM to an agent whose uploads waited for room cost its live clusters their output and their verdicts.
- **Cause:** It left records only if it had no link, and the next agent deletes a folder that has none.
- **Fix:** It always leaves the record of each client's cluster that has ended.
- **Test:** `what_a_leader_has_not_taken_by_the_end_of_a_notice_is_left_to_the_next_agent` in `handovers.rs`.
