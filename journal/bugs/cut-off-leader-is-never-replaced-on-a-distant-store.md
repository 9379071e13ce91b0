# A leader that was cut off was never replaced on a distant store

**Found by** a model that tested the store, restores and backups. At 200 ms a request, the rival lost every claim.

**Cause.** A claim comes three requests after the listing that chose its number, and the leader takes one every 500 ms.

**Fix.** A rival that loses leaves a *stop* among the entries. The leader sees it in the listing of its next commit and steps down, and the others hold back for 12 s. To try the next number at once would still lose to a leader that is nearer the store.

**Test.** `a_distant_rival_replaces_a_living_leader_within_three_tries`. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes. We first expected two tries, but the leader writes one more entry before it sees the stop.

**Cost and limits.** If the rival dies just then, nobody leads for 12 s.
