# Changes of leader used up an episode's attempts

**Found by** a tester of the farm, a model.

**How it showed.** Each change during a download was booked as a lost host. After 30, an episode that had never booted was `cluster-failed`.

**Cause.** A part that its agent was not running when it connected always had the cause `lost-host`.

**Fix.** `lose_part` takes its cause. A change of leader is listed and does not count, and a broken link is not even listed. A drain's deadline does not count either. `Loss::counts` names every cause, so a new one must be decided.

**Test.** `a_start_that_a_change_of_leader_cuts_short_does_not_count_against_its_episode` and `a_fork_that_a_broken_link_cuts_short_is_no_attempt`. The deadline's case has none.
