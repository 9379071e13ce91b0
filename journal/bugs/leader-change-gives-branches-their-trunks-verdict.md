# A change of leader gave branches their trunk's verdict

**Found by** the tester of the record, and that of the operator's tools, both models.

**How it showed.** Branches that fork in the first second, and must fail, got the trunk's `incomplete` from 6 s.

**Cause.** An inherited replica counted as sent to time 0 until it paused, so its ending went to every pending branch. One that followed a recording also counted as the head until then.

**Fix.** Its goal is unknown, and only branches that fork at or after its end get its verdict. A follower's horizon is stored with its placement.

**Test.** In `farm/placing/tests.rs`: `an_inherited_trunk_gives_its_verdict_only_to_branches_that_fork_after_its_end`, for a head and for a follower.

**Cost.** Placements gain a field.
