# A pod's partition or link that met no packet passed

**Found by** looking for faults that do nothing and still pass. No release had this.

**Cause.** The errand that installed the rules exited with 0, and that was the evidence. A plain partition of members needs no more, but it cannot miss: the switch carries all that members send.
A pod's rules are a filter, like a partition with a `port`. They miss when `peers` names pods that never talk to it, when the peer has its node's network, and when the pod is replaced.

**Fix.** Such a fault needs a packet. Each rule has a counter, and a delay notes that it has held a packet. An errand for each pod polls those, every 100 ms at first and later once a second, and the first that succeeds ends the others.
The errand that ends the fault looks once more, so a short fault loses no evidence. Looking only at the end would not do, since a fault may have none.

**Test.** `a_fault_for_pods_must_meet_a_packet_or_an_unfrozen_pod_and_its_end_restores_what_was_there`.
