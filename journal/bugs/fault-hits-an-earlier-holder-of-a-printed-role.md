# A fault hit an earlier holder of a printed role

- **Found by:** The outside record on a folder, at 37a80217, which broke `actions_run_once_and_are_undone` once in 6,049 verdicts. The record on S3 had no breach in 4,155. The tester was a model.
- **How it shows:** node2 printed `leads` at 1.378 s and node0 at 1.650 s. A fault for `leader` at 2 s hit node2, and the episode passed. The same episode on one host did so in 24 of 2,000 runs.
- **Cause:** A guest's output is not in flight, so guests that warp by themselves may pass it. The agent then hears several lines at once, and asks for a stop after each. Those times have gone by, so all the stops
  come at one time, where they are ordered by member and not by when they were printed. The last member always won. A cluster with packets seldom runs that long without its agent.
- **Fix:** A member that has a `printed` role sends all its output as in flight, as it does its other news. With claims in reverse order and ten faults, nine hit the wrong member before.
- **Cost:** The agent is woken for each write of such a member's output. That was not measured. Other members are as before.
- **Not chosen:** To put the line's time into the news would have fixed the order, but not a claim that is heard only at the fault's own time.
- **A wrong lead:** Of the first five runs that seemed to show it, four had a claim in the last millisecond, which our script had left out.
