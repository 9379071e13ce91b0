# A log that was copied back under a leader overwrote its entries unseen

**Found by** a reading of the code, by a model.

**How it showed.** Only in unit tests. etcd is behind its log, and a copy of the log has so far brought just its older part, with no hole. A leader claims the next number.
The copy then overwrites that claim and the entries after it. The store lacks the copy's commits, and nothing says so.

**Cause.** A log that lacks its newest entries looks whole, and a copy does not honour a number that is taken. Nothing told two entries of one number apart.

**Fix.** The head notes the last 16 claims that the store has passed, and none may have become a commit. That missed a copy whose first late entry is itself a claim.
So each commit now names its *author*, a number that its term drew, and the author of the commit before. The head notes the numbers and authors of the last 8 terms.
The first commit that the log has in each range must be that author's, and a commit is replayed only after the one that it names.
Otherwise the term ends and no controller leads: there are two histories, and the manual says how to keep either. A leader looks every 10 s, and trims only what it has listed for that look.

**Tests.** `a_commit_that_is_copied_over_a_claim_makes_two_histories`, `a_commit_that_is_copied_over_another_is_noticed`, `a_leader_with_nothing_to_write_notices_that_its_commit_was_copied_over`
and `commits_of_another_history_are_not_replayed_after_the_stores_own`.

**Cost.** Up to 1 kB in each commit's head and 80 bytes in each entry, in fields that earlier builds ignore. One more listing every 10 s, even when idle, and a read or two. Not measured.

**Limits.** A copy that skips the names that exist, and adds none, changes nothing, so nothing can show it. That is the loss of the newest entries from both stores.

**Rejected.**

- Going on past a gap after every catch-up. The first snapshot would trim the entries that the late ones follow, and the claim that fences the last leader must still take the next number.
- Writing an overwritten entry again. That would destroy the other history's commit, which was confirmed too.
- Taking a claim in a commit's place as a sign. A controller that wakes late makes such claims in a sound log.

**Second opinion,** by a model that did not write the change, on `a_commit_that_is_copied_over_another_is_noticed`, which replaced a test that was expected to panic. Its checks are stricter: the old one took any error, and the new one
wants `Two histories` and tries both ways out. But it always had another term before the copy, which the old one did not. That case is back, and passes.
