# A controller's date changed the wait for a lost host

**Found by** the tester of the operator's tools, a model, as a lead. It was confirmed by reading, and not on real nodes.

- **Cause:** The ten minutes were the present date less the stored date of the loss. A date that was ahead gave up at once on an episode that only this host can run, and one that was behind waited on.
- **Fix:** The leader counts them in the ticks of its leases, and stores `given_up` when they are over.
- **Test:** The controller's `the_wait_for_a_lost_host_goes_by_time_that_has_passed_and_not_by_dates`.
- **Cost:** A host's record has a new field. A new leader begins an unfinished wait again, and after an upgrade each lost host is awaited once more.
