# A lone controller that is cut off from its only host loses started clusters (open)

This is what is left of [lone-controller-cut-off-loses-every-cluster](lone-controller-cut-off-loses-every-cluster.md), which has who found it, the cause, the attempts and why it stays.
The test is `reproducers/open/lone-controller-of-one-host-cut-off-loses-started-clusters.sh`.
