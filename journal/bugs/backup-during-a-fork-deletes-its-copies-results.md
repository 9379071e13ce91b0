# A backup from the middle of a fork deletes its copies' results

**Found by** the tester of the operator's tools, a model.

- **It shows** when `etcdctl snapshot save` falls within a fork, a copy then ends, and the objects are copied after that, as the manual says. The restored farm deleted that copy's results.
- **Cause:** A key lists a fork's copies until all exist, and a new leader removed every copy that such a key named. It could not tell a fork that was cut short from a store that was.
- **Fix:** A copy's ending is now stored only once its fork is confirmed and durable. So a leader that finds an ending for any listed copy keeps them all, and otherwise removes them all.
- **Not enough:** Keeping each copy that has an ending. A quick copy could end before its fork was confirmed, so a crash then would have left part of a fork.
- **Test:** `a_copy_of_the_store_from_within_a_fork_keeps_its_copies_only_if_one_has_ended`. The tester's script passes too.
- **Cost:** A copy that ends within its fork reports that a commit later. A new leader lists the results of each doubted copy. Neither was measured.
