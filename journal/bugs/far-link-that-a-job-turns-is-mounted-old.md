# A far link that a job turns is mounted as it was

- **Found by:** The model that mended [the case of a near link](link-that-a-job-turns-is-mounted-old.md).
- **How it showed:** A job pointed `./d/current`, an absolute link, at a broken release, and the tests passed on the old one. Docker was not run.
- **Cause:** A guest cannot follow such a link, so it is followed only when the file is loaded.
- **Fix:** A start after any link on the way has changed [ends the run as `incomplete`](../compose-declarations.md#links). It cannot follow the link, since the new target may be in another volume, and a mount belongs to one.
- **Test:** `compose::declared::a_start_after_any_link_on_the_way_has_changed_neither_passes_nor_fails`.
