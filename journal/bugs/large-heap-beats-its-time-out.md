# With a large heap, a task beat its time-out

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Beside a heartbeat, half of 30 tasks of 100 ms beat a time-out of 30 ms.
- **Cause:** A process whose places had cost much ran on until it had made up for them.
- **Fix:** That allowance is gone, and a thread is stopped as soon as anything is due.
- **Test:** `paying_afterwards::a_large_heap_beats_no_time_out`.
- **Cost:** Real time, for a process that is preempted often and writes many pages. The
  reproducer, which also runs on Linux for about 4 s, went from 9 to 12 s in one pair of runs on a crowded machine.
- **Tried, and left:** A thread is still up to 8 ms ahead, so [a short task can beat its time-out](short-task-beats-its-time-out.md).
