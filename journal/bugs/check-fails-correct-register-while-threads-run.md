# `History.check()` failed a right history while threads still ran

**Found by** a model that tested clients. 25 of 90 runs on a dict under a lock were not linearizable.

**Cause.** It copied the list, and only later each operation. A compare-and-set could be refused in between, for a write that the list
lacked.

**Fix.** A lock makes the copy one moment's. `check()` also hands over a history of over 16 MiB, where it used to raise, so that is
`incomplete` and not `fail`.

**Test.** `a_history_is_checked_exactly_and_as_it_was_at_one_moment`, which interrupts the copy at that very place.

**Cost.** A lock for each operation; not measured.
