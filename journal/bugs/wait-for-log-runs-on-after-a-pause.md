# `wait_for_log` ran on after another thread's `pause()`

- **Found by:** A tester of the clients' recent fixes, which was a model.
- **How it showed:** `pause()` answered at 1.5 s, and the cluster ran on to 5.5 s. A block that began after that pause stood still, which was a regression of c91a2754.
- **Cause:** Each step resumed the cluster, whatever had cut the last one. A block that began during an advance left its start to that advance, which no longer started any after a pause.
- **Fix:** An advance or a step looks for a pause once it has its moment, and raises if there was one. A later pause overtakes that moment, so none is missed. A new block notes that it is owed its start.
- **Considered:** A look before each step leaves room for one more step. A `pause()` that waits for the other call would hang in a signal handler.
- **Left:** A pause from another process cannot be told from the end of another caller's step, so `wait_for_log` goes on after it. The manual promises nothing for that.
- **Test:** `test_a_pause_between_the_steps_of_a_wait_for_a_line_lasts`.
- **Cost:** `wait_for_log` can now raise where it ran on. The changelog has the step.
