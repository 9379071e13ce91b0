# A cancelled branch's report forgot its lost attempts

**Found by** the tester of everyday use, a model.

**How it showed.** A branch lost three attempts to a kernel's panic, and its report had `attempts: 1`.

**Cause.** A branch that gets its trunk's verdict had only the trunk's report.

**Fix.** Its verdict keeps its own lost attempts, which are added when the report is read.

**Test.** In `farm/placing/tests.rs`: `a_branch_that_gets_its_trunks_verdict_keeps_its_own_lost_attempts`.

**Cost.** Verdicts gain a field.
