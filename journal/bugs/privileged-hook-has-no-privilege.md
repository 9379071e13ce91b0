# A privileged hook had no privilege

- **Found by:** A tester of Compose projects and pytest, a model.
- **How it showed:** Under `cap_drop: [ALL]`, a `post_start` hook with `privileged: true` could not `chown`. 9b1f49ad does the same. Docker was not run.
- **Cause:** The key was ignored.
- **Fix:** Such a hook is launched with no capability dropped.
- **Test:** `only_a_privileged_hook_has_what_its_service_drops_and_only_one_that_fails_is_heard`.
- **Cost:** Episodes have a new field, `is_privileged`.
