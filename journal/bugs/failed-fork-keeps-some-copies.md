# A fork that failed in a stall of etcd kept some live copies

**Found by** the tester of the record, a model.

**How it showed.** The caller got an error, and some of 150 copies stayed.

**Cause.** The copies' keys landed in several transactions, and nothing stored said that they belonged together.

**Fix.** One key lists a fork's copies before the first is stored, and deleting it confirms them all. A leader that finds one removes them. Removing copies is guarded by the same key. If the leader dies between that deletion and the reply, all copies stay.

**Test.** In `farm/placing/tests.rs`: `a_fork_keeps_all_of_its_copies_or_none_wherever_its_leader_stops`.

**Cost.** The store has a new kind of key, and a caller's fork waits for one more commit. Not measured.
