# A large sweep exhausted the controller's memory

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** 10,000 branches of 20 faults killed a controller with 3 GB at each start.
- **Cause:** Each trunk's boot copied all the branches several times, and all trunks booted at once.
- **Fix:** A trunk gets `Episode::outline`: the branches' names, and one restart of each member that any of them restarts. An episode that is large
  even so is copied only when a budget has room. The reproducer's controller peaked at 117 MiB.
- **Test:** `farm_sizes::a_trunk_is_not_sent_its_branches_faults_and_large_calls_arrive`, end to end. The episode crate has a unit test of the
  outline.
- **Cost:** Each boot scans the branches' faults twice. Not measured.
- **Tried, and left:** A trunk's own branches alone would be no bound with `trunks = 1`.
