# With a slow object store, `collect` looped in silence

- **Found by:** The tester who recorded requests under faults, which was a model.
- **How it showed:** It saved none of 800 verdicts in 75 s.
- **Cause:** The controller read 1,000 reports before it sent a byte. The client gave up after 20 s of silence, and asked again with no bound.
- **Fix:** A reading ends after 5 s, and a followed stream has its empty lines meanwhile. A client waits for up to ten minutes while the leader
  answers pings, and gives up with a reason when a verdict has broken off for 60 s.
- **Test:** `reproducers/mended/slow-object-store-collect-loops-for-ever.sh`.
- **Cost:** A request that a living farm never answers fails after ten minutes, and not after 20 s. `collect` now fails if the object store is down
  for 60 s while it has verdicts to read.
- **Tried, and left:** Empty lines in a stream that is not followed would have upset scripts that count lines.
