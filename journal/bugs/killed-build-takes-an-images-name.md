# A kill during a build took the name off the user's image

- **Found by:** A tester of suites for kind.
- **How it showed:** The image stayed in Docker only as `lockstep.local/set-aside`, and no later run gave its name back.
- **Cause:** A destructor restored the name, and a signal runs none.
- **Fix:** A shell in a process group of its own moves the name, and restores it when its input ends. If that is killed too, the next build of the name tidies up.
- **Test:** `an_old_image_gets_its_name_back_if_lockstep_is_killed_during_a_build`.
