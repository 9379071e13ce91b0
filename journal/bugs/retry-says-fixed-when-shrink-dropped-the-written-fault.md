# `retry` says `fixed` when `shrink` has dropped the file's own fault

- **Found by:** A model that tested [the fix for a shrunk one](retry-says-fixed-of-a-shrunk-written-fault-beside-a-drawn-one.md). It is older than that fix.
- **How it shows:** A drawn freeze runs into the file's own full disk, and `shrink` drops the disk's fault. With more patience `run` still fails, but `retry` of the shrunk run says `fixed`.
- **Cause:** The file's faults are restored only if the plan has kept one, and a drawn fault may overlap them only if the plan shows such an overlap.
- **Fix:** None: it is open. Restoring them whatever the plan has kept was tried, and the script still failed, since the second condition then refuses the plan. To drop that one too would allow overlaps for every retry, and was not tried.
- **Test:** Its script, in `reproducers/open`.
