# In an outage of the store, a `run` that was told to stop stayed for an hour

- **Found by:** The tester of audits and handovers, which was a model.
- **How it showed:** `timeout 15 lockstep run` was still there 30 s after its SIGTERM, with the usual patience shortened to 3 s. The changelog advises just such a time-out.
- **Cause:** Since 8077012d a command waits for its batch for an hour while the store is away. Its requests to cancel the batch and save the output waited as long.
- **Fix:** An interrupt ends the long wait, for requests that are under way too. The usual minute is left.
- **Test:** `a_run_that_is_told_to_stop_does_not_wait_out_an_outage_of_the_store`.
- **Cost:** None.
