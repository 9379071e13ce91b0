# An aimed link in a large cluster ran for minutes

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A link from a majority of 1,000 members to the others had no verdict after 70 s.

**Cause.** It came to 250,000 plain faults, and the limit on faults counted one.

**Fix.** An aimed fault may come to no more faults than a file may have. A file or a request is refused, a sweep does not draw it, and a role that turns out to have too many holders is a miss. The ledger is still a list. See [faults that have an id](../fault-identity.md).

**Test.** `an_aimed_fault_may_come_to_no_more_faults_than_a_file_may_have`.
