# A leader that stalled behind a balancer hung commands

- **Found by:** The tester of clients, which was a model.
- **How it showed:** `wait`, `logs --follow` and `start --until` had not ended after twelve minutes.
- **Cause:** A waiting connection was judged by probes on new ones, which reached the other controller.
- **Fix:** Callers [ask whether the farm has that very request](../requests-in-hand.md).
- **Test:** `long_waits::commands_leave_a_leader_that_stalls_behind_a_balancer`, and one in `test_shared_farms.py`.
- **Cost:** A quiet wait makes one more request every 3 s, and in Python every second.
