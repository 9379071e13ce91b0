# The logs of a large ended cluster never came from a slow store

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** `logs` of one line exited with 3 after 81 s.
- **Cause:** The controller unpacked the whole output before it answered, and each try had 20 s.
- **Fix:** The reply begins after 10 s at the latest. A client also waits longer while the leader answers pings, and times each piece of a body and
  not the whole, which mends large records too.
- **Test:** `reproducers/mended/logs-of-large-ended-cluster-never-come.sh`.
- **Cost:** Damage that is found after those 10 s shows as a cut stream.
- **Tried, and left:** Empty lines meanwhile would have broken the earlier Python client, which did not skip them.
