# A missing folder beneath a turned link is mounted in two places

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it shows:** A false failure. Two services mount `./d/current/data`, which neither target has, after a job has turned `current`. The second does not find what the first flushed. 3f079035 brought it; 9b1f49ad could not mount the path. Docker was not run.
- **Cause:** If neither way leads anywhere, `subpath` (fs/volumes.rs) takes the old target, and the mount makes the folder there. From then on only the old way leads somewhere, so the new one is taken.
- **Fix:** A mount has one path again, and a start after a link has changed [ends the run as `incomplete`](../compose-declarations.md#links).
- **Test:** `compose::declared::a_start_after_any_link_on_the_way_has_changed_neither_passes_nor_fails`.
