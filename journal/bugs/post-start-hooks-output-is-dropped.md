# A `post_start` hook's output was dropped

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** A hook failed its episode, and no log had its message.
- **Cause:** Hooks ran as health checks do, with `/dev/null` for their output.
- **Fix:** The kernel keeps the last 4 KiB, and adds them to the member's standard error if the hook fails.
- **Test:** `only_a_privileged_hook_has_what_its_service_drops_and_only_one_that_fails_is_heard`.
- **Cost:** A hook's output now looks like a pipe.
- **What failed, or was rejected:** To show every hook's output would change what the tests of passing projects read in a member's streams. It was not built.
