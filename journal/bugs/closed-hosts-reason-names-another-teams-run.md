# A closed host's reason named another team's run

- **Found by:** The author of the audits, a model, by reading.
- **How it showed:** Every team's notices had the id of the run that had been audited.
- **Cause:** The reason was written for the operator.
- **Fix:** Only the leader's log has the id.
- **Test:** `a_host_that_miscomputes_is_closed_however_long_it_has_been_away`.
