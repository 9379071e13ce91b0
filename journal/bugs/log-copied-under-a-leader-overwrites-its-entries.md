# A log that is copied back under a leader overwrites its entries (narrowed)

**Found by** a reading of the code, by a model.

**How it showed.** Only in unit tests. etcd is behind its log, and a copy of the log has so far brought just its older part, with no hole. A leader claims the next number.
The copy then overwrites that claim and the entries after it. The store lacks the copy's commits, and nothing says so.

**Cause.** A log that lacks its newest entries looks whole, and a copy does not honour a number that is taken.

**Fix.** The head notes the last 16 claims that the store has passed. If one has become a commit, the term ends and no controller leads: there are two histories.
A leader looks at its own claim each second, and at all of them before it trims the log. The manual now says to stop the controllers for such a copy.

**Test.** `a_commit_that_is_copied_over_a_claim_makes_two_histories` and `an_emptied_claim_stops_no_store_that_has_passed_it`.

**Cost.** Up to 300 bytes in each commit's head, in a field that earlier builds ignore, and one more listing for each snapshot. Not measured.

**Left.** If the first late entry is itself a claim, only commits are overwritten, and that goes unseen: `a_commit_that_is_copied_over_another_is_noticed` is expected to fail.
So does a copy that skips the names that exist.

**Rejected.** Going on past a gap after every catch-up. The first snapshot would trim the entries that the late ones follow, and the claim that fences the last leader must still take the next number.
