# A partition, link or throttle of a member that is off counts as having acted

**Found by** a model that tested the fixes to verdicts and findings. The run passes with no notice. So does one whose `STOP` is ended at the same instant.

**Cause.** `reach_ns` goes by a member's first launch, and not by whether it is on while the fault lasts. `needs_time` leaves out `STOP`.

**Fix.** Such a fault has a second need, `Up`. It is collected before each change of a life and at the fault's end, so a kill or a boot at the very same time meets nothing. A member on every side of a partition does not count.
A throttle also needs its member not to be frozen or crashed. A link or a throttle of a whole table or zone is met by any of its siblings. What a guest or a caller asked for, the fault or the stop, is waived as for a `freeze`.
A file whose `STOP` is undone at once by a `CONT` is refused, as for a `freeze`.

**Test.** `ledger::a_condition_is_owed_unless_its_members_are_up_while_it_lasts`.

**Cost.** With an `overlap` above 1, a drawn partition that lies within a drawn kill leaves its branch `untried`. Each change of a life looks at the open entries, which was not measured.
