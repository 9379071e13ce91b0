# A driver's aimed fault returned before it hit

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** The driver checked the living primary, and a lost write passed.

**Cause.** The request was answered at the stop that began the hunt.

**Fix.** It is answered when the hunt has hit or missed. A guest's wait is part of the world, so forks and moves keep it, and a client's lets a paused cluster run. See [faults that have an id](../fault-identity.md).

**Test.** `a_drivers_request_returns_when_the_fault_has_hit_or_is_undone_also_across_a_fork` in `fault_courses.rs`, and `python/tests/test_aimed_faults.py`.
