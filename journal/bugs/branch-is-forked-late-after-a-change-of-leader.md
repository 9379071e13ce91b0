# After a change of leader, a branch was forked later than its time, and passed

**Found by** [the outside check](../checking-teams-and-moves.md), once in 39 short runs on a folder.

**How it showed.** A branch whose first fault was at 681 ms lost its fork to a change of leader. It ran again from its trunk at 705 ms, the next branch's time, and had its fault then.

**Cause.** A leader forked a trunk at the time at which it believed it to be. How it came to be wrong is not proven. By reading, the earlier leader's order to go on took effect after the new one had asked where the trunk was.

**Fix.** A fork stops its source first, which gives the true clock. If that is later, no copy is made, the leader notes where the trunk is, and the branch runs again at no cost in attempts.

**Left open.** An episode whose times count from set-up has no such guard, since the leader does not know its offset there. The fault has not been seen in one.

**Test.** `no_branch_is_forked_from_a_trunk_that_has_gone_past_its_time`. It was not run without the fix.

**In the same run** a stored trunk's draft stayed for good, since the folder was away as its write ended. A leader now deletes those from before its term: `a_leader_deletes_the_drafts_of_trunks_from_before_its_term`.

**What failed.** The first guard took every episode's times to count from boot, and so never forked one that counts from set-up.
