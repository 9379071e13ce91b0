# A late try with no moment was obeyed by the next leader, if a later try had one

- **Found by:** The tester of the clients, a model, by reading [the fix that stores tries](late-try-without-a-moment-outlasts-its-leader.md).
- **How it showed:** After six 412s a `drain` sent a try with no moment, which a proxy kept. Its next try named a moment again, and was obeyed and undone. The controller restarted, and obeyed the kept try.
- **Cause:** Only tries that name no moment are stored, so the new leader knew of no later one.
- **Fix:** Once a request has left the moment out, all its later tries do. Python sends no order again after it may have left.
- **Test:** `late_requests::a_try_that_named_no_moment_stays_overtaken_though_pings_are_fresh_again`.
- **Cost:** Those later tries are stored too. If their caller is killed, they can come late as the first could.
