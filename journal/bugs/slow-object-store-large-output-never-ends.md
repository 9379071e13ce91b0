# With a slow object store, a large output was sent again for ever

- **Found by:** The tester who recorded requests under faults, and the tester of clients and connectors. Both were models.
- **How it showed:** At 3 MB/s an upload of 70 MB began 12 times in 100 s.
- **Cause:** The controller reads nothing while its parts are under way, and `TCP_USER_TIMEOUT` took that for death. The agent also restarted a moving
  upload after 60 s and at each redial, and logged it only for debugging.
- **Fix:** Uploads have no such time-out. One starts again if another controller leads, or if it has not moved for 120 s, which doubles each time.
  Each new reason is a warning. A failed run whose output is refused says so in its reason.
- **Test:** `reproducers/mended/slow-object-store-large-output-never-ends.sh`.
- **Cost:** An upload on a connection that was dropped silently waits for 120 s, where it waited for 8.
- **Tried, and left:** The tries have no end while the farm is out of reach, since the agent has the only copy.
