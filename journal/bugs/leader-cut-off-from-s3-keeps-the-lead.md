# A leader that had lost the object store kept the lead

**Found by** the testers of the record and of the operator's tools, each, a model.

**How it showed.** It took 13 terms in 45 s, while a controller that had S3 followed it.

**Cause.** The last leader could take the head again at once, where others wait a lease.

**Fix.** A controller writes a probe before it takes the head, and after a term that failed to open the log it stays out for over a lease.

**Test.** `a_leader_that_loses_the_objects_leaves_the_lead_to_one_that_has_them`.

**Cost.** One write for each takeover.
