# Equal teams' trunks evicted each other after nearly every branch

**Found by** a model, the tester of the fixes to the store and the guards. Two batches of 8 branches took 12 boots and 36 s, where 9b1f49ad took 2 and 15 s. It came with [giving way](../forks-claim-room.md), and was never released.

**Cause.** The holder's trunk and its branch counted as two, and the newcomer's trunk as one. Once that had the room, the same held the other way.

**Fix.** A batch holds as much as the larger of its trunks and its other clusters, so a trunk with one branch is one.

**Test.** `a_trunk_with_one_branch_holds_no_more_than_a_newcomer_would` checks the count. Only the tester's script counts boots.

**Cost and limits.** Where one trunk fills the farm, an equal team waits until it is used up. A least time to serve was not tried, since it only slows the exchange.
