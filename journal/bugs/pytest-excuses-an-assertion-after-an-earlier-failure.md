# A copy's report excused a later assertion, after any earlier failure

**Found by** the tester of the clients, a model.

**How it showed.** A member crashed, the test waited for a copy, and its own fork then broke an assertion. It passed.

**Cause.** Each assertion was dated by the cluster's first failure, since a record does not say when one broke.

**Fix.** No times are compared. The client reads a new copy's record, and the copy's report excuses only what that had.

**Test.** `test_unseen_after_a_copy_saw_an_earlier_crash` in `test_unseen_failures.py`. **Cost:** one more request when a test forks its fork. Not measured.

**Rejected.** A time in each assertion, which would have changed the link's messages.
