# A slow crash loop passes beside a standing fault

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service exited with 2 every 70 s, 25 times. That passed if the file had an unrelated `link` or `kill` that was never undone. 9b1f49ad passes too.
- **Cause:** [Only a run that no fault disturbed](slow-or-cut-short-crash-loop-passes.md) lengthens the run that shows a recovery.
- **Fix:** None: it is open.
- **Test:** Its script, in `reproducers/open`.
- **What failed, or was rejected:** Both were argued, and neither was built. To count disturbed runs too would make a sound client, which a long partition ends twice, run for twice that time, perhaps into the `limit`. To count only faults on the service's own peers needs to know who depends on whom.
