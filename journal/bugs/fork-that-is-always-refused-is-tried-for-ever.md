# A fork that is always refused is tried for ever

- **Found by:** The model that wrote the tests of snapshots, with a damaged one.
- **Cause:** The agent answered a refusal as a conflict. A batch takes that to mean that the source has ended and will say why, so the attempt never counted.
- **Fix:** A refused fork is the episode's own failure. It has four attempts, the later ones from a new boot, and its report has the reason.
- **A second cause looked the same.** As root under `unshare -rm`, the sandbox cannot be set up. That showed only at each launch, as a fault of the host's, which has 30 attempts
  with up to 10 s between them, for each episode. An agent now makes one sandbox before it joins, and exits with the reason if it cannot.
- **Left as it is:** A fork that fails with an error of the host's, such as a lack of processes, still has 30 attempts and says why it waits. Giving up sooner on an error that repeats
  would let a minute's shortage fail a whole queue.
- **Tests:** `host_faults::branches_whose_fork_is_always_refused_fail_and_say_why` and `a_run_ends_at_once_where_no_sandbox_can_be_made`.
