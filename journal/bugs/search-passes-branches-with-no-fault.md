# A search counted branches that met no fault as passed

**Found by** a model that tested known issues. 12 to 25% of the "passed" branches had ended before their one fault.

**Cause.** Any early verdict was a pass. Whether a fault had acted was read from notices, which stop at 100.

**Fix.** Such branches are counted apart, as `untried`. A member's record lists its `idle_faults`, and one function, `run::met`, tells a
search and a retry whether a run met a fault. A `kill`, `freeze`, `thaw` or `heal` that can do nothing is among those, with a notice.

**Test.** `a_branch_that_met_none_of_its_faults_has_not_passed` and `every_fault_that_does_nothing_is_recorded_as_such`.

**Cost.** Two more stored fields. The search still draws faults that may come too late.
