# A service that a signal ended late stayed down in a quiet spell

- **Found by:** The tester of verdicts, a model.
- **How it showed:** It took 10 s to stop for `TERM`, and the `eventually_` command failed.
- **Cause:** The spell looked for such services only as it began.
- **Fix:** It notes those that have been signalled, and starts them when they end, unless another signal has come since.
- **Test:** `a_service_that_a_signal_ends_excuses_its_clients_until_a_quiet_spell_starts_it`.
- **Cost:** None.
