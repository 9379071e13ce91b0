# A `start` was refused for the room that its own lost try took

**Found by** the tester of the core under faults, a model.

**How it showed.** The leader restarted during a `start` that took a team's last place. The repeat was refused at the cap, and 8 s later the team had no cluster.

**Cause.** The first try's cluster counts until it is removed as unclaimed, and a refusal for room is final.

**Fix.** A start or fork that finds no room waits until each of its team's unclaimed clusters has been claimed or removed, and tries once more. That covers the cap, memory and descriptors.

**Test.** `a_start_or_a_fork_is_not_refused_for_the_room_that_its_own_lost_try_takes`.

**Cost.** Such a repeat takes up to 8 s.

**What failed, or was rejected.** Removing the earlier try's clusters by the id of the request. That id would have to be stored with each.
