# A command with one URL gave up if its first request was reset

- **Cause:** Until a controller had answered, every failure was taken for a wrong address.
- **Fix:** A connection that was taken and then reset or closed shows that something is there, so a request that is safe to repeat gets the usual minute. A refusal, a time-out or an answer that is not HTTP still fails at once.
- **Cost:** A port that always hangs up takes that minute, as a proxy's 502 already did.
- **Test:** `a_first_request_that_is_reset_or_closed_is_sent_again_but_not_one_that_is_refused`.
