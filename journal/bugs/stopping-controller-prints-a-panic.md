# A controller that was told to stop could print a panic

- **Found by** [a load with faults on S3](../the-farm-at-full-size.md), in one of its three stops by SIGTERM. No answer was wrong.
- **Cause:** By reading, as the process ended before its backtrace: a thread that unpacks a download polls S3's read timer, and Tokio panics there once its runtime has been shut down.
- **Fix:** Nodes and commands no longer shut their runtime down. They did not wait for that anyway, and they exit next.
- **Test:** `a_thread_that_is_still_at_work_when_its_node_stops_does_not_panic`.
