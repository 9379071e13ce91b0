# A request that always fails repeats for ever

- **Found by:** The author of [the rule for commands' waits](../patience.md#commands), as its cost.
- **How it showed:** Behind a proxy that passes pings and answers 502 to one route, a command or a call from Python never ended. 0ff946fc gave up after a minute.
- **Cause:** Any answer to a ping began the command's patience anew, whatever became of the request itself.
- **Fix:** A request that has failed for ten minutes, with a leader all the while, is given up. Waits for a silent host, a pause or a verdict are exempt, since a proxy's time limit cuts those again and again.
- **Test:** `a_request_that_always_fails_under_a_leader_is_given_up_unless_it_waits_for_a_cluster_or_its_host`, and its twin in `test_lost_requests.py`.
