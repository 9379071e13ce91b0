# A wipe that spares a folder that `mkdir` tests passes

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A `wipe` counts as having acted though its service then finds, by `mkdir` alone, a folder that it had made on a shared volume.
- **Cause:** c897a052 owes such a wipe only if the service looks up what was spared, and `EEXIST` is no lookup. 8801d050 said `incomplete`, as it did of sound runs.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.
