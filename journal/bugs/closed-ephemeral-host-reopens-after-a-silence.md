# A closed ephemeral host opened again after a silence

- **Found by:** A tester, a model.
- **How it showed:** A host that audits had closed was `up` after a quarter of a minute out of reach. Runs of an episode that always fails passed again, 4 to 6 of 12.
- **Cause:** A lost ephemeral host is forgotten, and so were its findings.
- **Fix:** A finding that a host computes wrongly outlasts its host. See [the rule](../void-runs.md).
- **Test:** `a_host_that_miscomputes_is_closed_however_long_it_has_been_away`.
