# An episode that needs two hosts waited for an empty one

**Found by** the tester of the operator's tools, a model.

**How it showed.** With a paused cluster of 2 MiB on each host of 400, it stayed queued, and said nothing.

**Cause.** Its first attempt was kept to one host, yet asked for all its caps, which only an empty machine grants. Beside any caller's cluster, a shortage also taught nothing.

**Fix.** A machine that has only callers' clusters takes a part if its measured size fits. Those clusters excuse a shortage only if they hold over a fifth of the memory.

**Test.** `beside_callers_clusters_alone_a_guess_keeps_no_cluster_out`, in `farm/placing/room/tests.rs`. Only the script showed the second half.

**Cost.** Such an episode may run a host short beside a caller's cluster. The agent ends the episode, and not that cluster.
