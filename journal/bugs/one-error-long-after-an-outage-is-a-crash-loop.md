# One error long after an outage is a crash loop

- **Found by:** A tester of the last fixes to verdicts, a model.
- **How it shows:** A client gives up after 100 s while its database is killed, several times. The database comes back, the client runs for 150 s, exits with 1 once, and would then run for good. The run fails with "app keeps exiting with 1", and names a line from the outage as its cause. It passes without the outage, and passed before c1ac2fcd.
- **Cause:** Since c1ac2fcd, `note_error` in `services/recovery.rs` counts a run of up to two minutes that a standing fault ended as an error of the service's own. So a recovery takes 200 s, and `judge_loop` fails any error in that time that comes two minutes after the last fault.
- **Fix:** [A run ends at its verdict](../crash-loops.md), and a loop is three errors in a row.
- **At 0ff946fc:** It is open, and was found too late for an attempt.
- **Test:** `one_error_long_after_an_outage_is_no_loop`.
