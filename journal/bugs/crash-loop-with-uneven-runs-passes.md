# A crash loop with uneven runs passes

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false pass. A server always exits after 1 to 32 s, for five minutes with no fault. 3 of 12 runs pass. 0ff946fc fails all.
- **Cause:** Any run that was twice as long as the last two ended the row, and with it the count towards a `fail`.
- **Fix:** That count starts again only after a run that also lasts a minute.
- **Test:** `a_service_that_never_lasts_a_minute_fails_however_its_runs_vary`.
