# `wait_for` took an `async` probe for true

- **Found by:** A model that read `lockstep_guest.py`.
- **How it showed:** `wait_for("a leader", probe)` returned at once if `probe` was `async`, though it had never run. So a driver could pass with no leader.
- **Cause:** A coroutine is true.
- **Fix:** A coroutine raises `TypeError`, whatever `ignoring` names.
- **Test:** `test_a_probe_that_never_ran_ends_no_wait`.
- **Cost:** None.
- **What failed, or was rejected:** To refuse every awaitable was not built: a probe may well give a task or a client that is one.
