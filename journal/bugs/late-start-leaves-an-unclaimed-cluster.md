# A `start` or `fork` that comes after its caller has gone leaves a cluster

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it shows:** A proxy keeps the request of a command that is then killed, passes it on, and takes the reply. The cluster stays, and only the list has its id.
- **Cause:** The controller removes a new cluster if its caller hangs up first, and here the proxy does not.
- **Harm:** Room on a host. No other cluster changes. Python's clusters have an owner, and so go with their process.
- **Fix:** The caller says that it will confirm the reply, and does so in a second request. The leader removes what is not claimed within 8 s, counted as an owner's lease is.
  A moment cannot tell, since no later order need come. An owner would not do either: its lease runs while a `start --until` waits, so a suspended command would lose its cluster.
- **Cost:** One more request. A command that stalls for 8 s between the two fails, and says why. At first the wait was not stored, so a change of leader within it still left the cluster. Now it is, for one more commit, and a backup leaves it out.
- **Test:** `late_requests::a_start_or_a_fork_whose_caller_has_gone_leaves_no_cluster`, and `a_later_leader_removes_a_cluster_that_was_never_claimed`.
