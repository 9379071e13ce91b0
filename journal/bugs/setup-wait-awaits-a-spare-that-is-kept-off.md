# `setup_wait` awaits a spare that is kept off

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A spare was killed at 0 s, and the run timed out after an hour. 9b1f49ad does the same.
- **Cause:** `setup_wait` begins only once every service has started.
- **Fix:** It begins once each member has started or is off by a fault, and goes on if a later fault boots that one. Such a member still owes its start by the verdict.
- **At 0ff946fc:** To leave out all that are down would begin the wait early for one that a later fault boots.
- **Test:** `setup_wait_begins_without_a_spare_that_is_off_and_goes_on_when_that_boots`.
