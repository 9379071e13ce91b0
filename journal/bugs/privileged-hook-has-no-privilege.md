# A privileged hook has no privilege

- **Found by:** A tester of Compose projects and pytest, a model.
- **How it showed:** Under `cap_drop: [ALL]`, a `post_start` hook with `privileged: true` could not `chown`. 9b1f49ad does the same. Docker was not run.
- **Cause:** The key is ignored.
- **Fix:** None: it is open, and has had no attempt. It needs a new field in the episode's format.
- **Test:** Its script, in `reproducers/open`.
