# A missing folder beneath a turned link is mounted in two places

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it shows:** A false failure. Two services mount `./d/current/data`, which neither target has, after a job has turned `current`. The second does not find what the first flushed. 3f079035 brought it; 9b1f49ad could not mount the path. Docker was not run.
- **Cause:** If neither way leads anywhere, `subpath` (fs/volumes.rs) takes the old target, and the mount makes the folder there. From then on only the old way leads somewhere, so the new one is taken.
- **Fix:** None yet, and no code was tried. 3f079035 stays, since what it mended was worse. One way is to compare the deepest folders of the two ways that are there.
- **Test:** `reproducers/open/missing-folder-beneath-a-turned-link-is-mounted-in-two-places.sh`.
