# A restart policy started a service during its shutdown

- **Found by:** The tester of verdicts, a model.
- **How it showed:** The new command got no `TERM`, and served for the whole `grace`. 9b1f49ad was right.
- **Cause:** A member that was shutting down counted as powered.
- **Fix:** No start is due during a shutdown.
- **Test:** `no_policy_starts_a_service_in_its_shutdown`.
- **Cost:** None.
