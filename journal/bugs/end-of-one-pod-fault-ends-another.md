# The end of a pod's freeze or drain did not restore what was there

**Found by** looking for faults that do nothing and still pass. No release had this.

**Cause.** A second `freeze` of a frozen pod did nothing and counted as having acted, and the end of the first thawed the pod. Two drains of one node did the same. The end of a drain also lifted a cordon that the test had set.

**Fix.** One fault at a time can hold a pod frozen or a node drained, so another chooses among the rest, as it does among members. A drain of a cordoned node has no recovery action.

**Test.** `a_fault_for_pods_must_meet_a_packet_or_an_unfrozen_pod_and_its_end_restores_what_was_there`.
