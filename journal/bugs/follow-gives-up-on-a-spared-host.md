# `logs --follow` gives up on a spared host

- **Found by:** A tester of a fix for a cut-off leader, a model.
- **How it shows:** A leader with a local agent is cut off for over 70 s. On its side, `logs --follow`, `fork` and `pause` of a cluster on a spared host exit with 3. Before that fix they waited, and succeeded after the cut. `wait`, `start --until` and a `resume --until` that had begun still wait. No cluster is lost.
- **Cause:** `tick` in `hosts/leases.rs` now closes a spared host's link after 10 s. Calls then fail as `unavailable`, which a command bears for a minute.
- **Fix:** A command [asks again](../patience.md#commands) for as long as a leader answers it.
- **Test:** `commands_say_that_they_wait_for_a_silent_host_and_go_on_once_it_is_back`. The tester's script, which takes 85 s, passed too.
