# `setup_wait` awaits a spare that is kept off

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A spare was killed at 0 s, and the run timed out after an hour. 9b1f49ad does the same.
- **Cause:** `setup_wait` begins only once every service has started.
- **Fix:** None: it is open, and has had no attempt. To leave out all that are down would begin the wait early for one that a later fault boots.
- **Test:** Its script, in `reproducers/open`.
