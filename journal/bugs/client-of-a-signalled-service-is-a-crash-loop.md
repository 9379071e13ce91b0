# The client of a service that a signal had ended was taken for a crash loop

- **Found by:** The tester of verdicts, a model.
- **How it showed:** 9 of a sound system's 100 drawn branches failed.
- **Cause:** A signal is never in force, so nothing excused the exits.
- **Fix:** A service that a signal has ended counts as a fault in force, by the same list that a quiet spell undoes.
- **Test:** `a_service_that_a_signal_ends_excuses_its_clients_until_a_quiet_spell_starts_it`.
- **Cost:** None.
