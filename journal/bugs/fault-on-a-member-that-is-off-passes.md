# A partition, link or throttle of a member that is off counts as having acted

**Found by** a model that tested the fixes to verdicts and findings. The run passes with no notice. So does one whose `STOP` is ended at the same instant.

**Cause.** `reach_ns` goes by a member's first launch, and not by whether it is on while the fault lasts. `needs_time` leaves out `STOP`.

**Open.** No fix was tried, for want of time. `Need::Start` should be met only once the members are on while the fault is in force. That must spare a zone's or a table's links, of which only some have a member off.

**Test.** `reproducers/open/fault-on-a-member-that-is-off-passes.sh`, which the tester saw fail three times of three.
