# A leader that was cut off before any host had found it was replaced 2 s late

**Found by** the short form of [the outside check](../checking-teams-and-moves.md), which failed once in CI, and then in a loop.

**How it showed.** On a folder, another controller led 10.2 s after the cut. The manual gives about 8 s, and the check allows 10.

**Cause.** A leader says in the store that it hears no host once all have been silent for 3 s. One that had yet to hear any waited 5 s. A follower's probe of 1 s and a lease of 4 s come on top.
The check's fault before the cut makes writes late, which often ends in a new leader, and the cut then beat the agents to it.

**Fix.** Both wait 3 s.

**Test.** `a_leader_that_no_host_has_found_says_so_as_soon_as_one_whose_hosts_fall_silent`, on a simulated clock. It gave 5.201 s before.

**Cost.** A new leader that no follower reaches, and that agents take over 3 s to find, is now replaced, which costs a lease. One that a follower reaches is never replaced so.

**What failed, or was rejected.** The first guesses were a slow disk under the controller's note, and a second farm begun in the folder while it was away. Neither showed. Allowing 12 s would have hidden it.
