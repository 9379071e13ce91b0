# The example of pods failed by chance, in two ways

**Found by** the engineer who ran the whole test suite, a model.

**How it showed.** One run gave "node2 is Ready again: not within 40 s". With that bound lifted, 28 partition branches were run on 9b1f49ad and 28 on aba446f8. On each, one took 52 s and the others 8 to 20 s. One more on aba446f8 failed earlier, with "its Service leads there", and so did its replay.

**Cause.** A kubelet's first try at its status goes by a cache in which it is still Ready, and that cache backs off for 30 to 60 s. In both slow runs its last listing had failed just before the heal. The other is inferred from the length of a traced answer, which fits "Network is unreachable": kube-proxy commits its filter table before its NAT table, and a packet in between goes to the gateway.

**Fix.** The example was wrong. A healed node must renew its lease within 40 s, and be Ready within 90 s of the heal. That answer counts as early, and the right one must still come within 10 s. Both had a [second reading](../second-readings.md).

**Test.** `a_kubeadm_cluster_keeps_its_timers_and_services_in_two_branches_and_in_a_replay`.

**Cost.** A healed node that takes 40 to 90 s to be Ready is no longer noticed.

**What failed, or was rejected.** Neither was run on real Linux. The causes rest on Kubernetes' source and on the logs.
