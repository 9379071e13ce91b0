# A restore opened a host that computes wrongly

- **Found by:** A tester, a model.
- **How it showed:** The host had been closed after the backup. Runs of an episode that always fails passed again, 4 to 6 of 12.
- **Cause:** A restore kept the store's hosts, and not its findings.
- **Fix:** It keeps each host's findings if the store's are later.
- **Test:** `a_host_that_miscomputes_stays_closed_through_a_drain_and_a_restore`.
