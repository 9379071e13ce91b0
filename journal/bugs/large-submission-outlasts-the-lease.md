# Reading a large submission could outlast the leader's lease

**Found by** a reading of the code, by a model.

**How it showed.** With a submission of 250 MiB and 4 million faults, on a crowded machine, a new leader on two cores renewed nothing for 3.1 s, and one on one core for 5.8 s as it accepted it. The lease is 4 s.

**Cause.** The JSON was parsed and written on the threads that renew the lease.

**Fix.** That is done on threads of its own, and the checks yield between episodes.

**Test.** `a_large_submission_is_read_while_the_leader_does_other_work` covers loading. On one core the longest gap fell to under 1.2 s for loading, and to 2.3 s for accepting, which still scans and hashes the text in place.

**Cost.** A submission is scanned once more. Not measured.

**Rejected.** Renewing from a thread of its own would keep a leader that hangs in the lead.
