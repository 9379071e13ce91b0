# A temporary farm gives up in a long shortage of disk

- **Found by:** A model that tried to break [the rule for full disks](../full-disks.md).
- **How it shows:** Another program holds most of `TMPDIR` for over 10 s. An episode that needs that room is `cluster-failed`, with the reason, and `run` exits with 3. It is never a pass or a failure.
- **Cause:** The caller's results and shelf may be on the same disk, and nobody will free those. The agent cannot tell their room from another program's.
- **Argued, and not built:** The [fix for lasting farms](long-shortage-of-disk-costs-episodes.md) would have what can never fit take four minutes again, once results have taken a tenth of the disk.
  Counting those needs a walk of `--out` at every start. And a disk that is quite full ends the command after 10 s by design, so that it [never waits for itself](temporary-farm-fills-its-disk-with-collected-results.md).
