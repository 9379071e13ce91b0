# A late try that named no moment was obeyed by the next leader

- **Found by:** A model that checked the test which [an undone fix](late-try-outlasts-a-change-of-leader.md) had replaced.
- **How it showed:** A drain's second try was obeyed and undone, and the controller restarted. The first try then arrived, with `Lockstep-Try` alone, and drained the host again.
  Both clients left the moment out too, after three 412s in a row.
- **Cause:** Only the leader's memory had the tries.
- **Fix:** An order that is obeyed as a later try and names no moment is stored before its change, in the one key `tries`, which keeps the last 1,024 and has a version.
  After three 412s the clients still name the term, with the highest count. So they store nothing, and the soak's store gains no key.
- **Limits:** After three more 412s a client leaves the moment out, or an order behind a cache of pings would never end. A removal from a full store saves no try.
- **Tried, and undone:** bf0a811b stored every later try in a key of its own. Those stayed for good, which the soak's rule `no_leak` rejects, so 9d555c7e took it out.
- **Tests:** `late_requests::a_later_leader_knows_which_tries_without_a_moment_were_overtaken`, `an_order_that_was_often_overtaken_still_names_its_leader`, a unit test of the bound,
  and `test_an_order_that_was_often_overtaken_names_its_leader_until_pings_prove_stale`.
- **Cost:** A write of up to 37 kB for each such order, and a read as a term begins. Not measured. The store's format is the same, and an earlier build ignores the key.
