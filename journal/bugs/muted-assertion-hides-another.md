# A muted assertion hid one that was not muted

**Found by** a model that tested trunks. 93 branches failed on a lost write, and were muted for a second assertion that broke just after it.

**Cause.** A failure's assertion was the first broken one in the record's order, and one match muted the branch.

**Fix.** A run fails in a list of ways: the one that ended it, and then each other broken assertion. A search takes the first that is not
muted, and a shrink or a retry looks for its own among them all. Members' tables come from the episode, and not from digits in their names.

**Test.** `a_branch_is_muted_only_if_all_that_broke_in_it_is`.

**Cost.** None.
