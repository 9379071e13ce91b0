# A failed fork kept its copies after a change of leader

**Found by** a tester of the farm, a model.

**How it showed.** `fork` exited with 3 and printed no id, and its copies stayed for good.

**Cause.** They were confirmed in one commit, and marked as awaiting a claim in a later one.

**Fix.** The marks come first.

**Test.** `the_copies_that_a_later_leader_keeps_await_their_claim`.
