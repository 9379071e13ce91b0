# A paused replay hid a late difference

- **Found by:** A model, by reading. Another showed it.
- **How it showed:** A member printed 3,000 lines and then a word, which the replay printed otherwise. `replay --until` a later time exited with 0. The replay failed only if it was resumed, and never after an `exec`.
- **Cause:** A recording had at most 1,024 checkpoints of each member's running digest. It held nothing to compare with between two of them.
- **Fix:** Each write and packet leaves a *notch*: the time since the last, and 24 bits of the running digest. A replay is compared at each, and at a stop it knows whether the next is overdue.
  A fork's copies share the notches in chunks. The recording's format is now 3. No other build could replay this one's recordings anyway, nor this one theirs.
- **Tests:** `replay_pauses`, whose first test fails at its own assertion on the code before, and `trail::tests::a_pause_hides_no_change`.
  Replays of the examples etcd, leases, NATS, Sentinel and ZooKeeper were each paused 800 times at random in their first 30 s, on one host and on several, and none was said to differ.
- **Cost:** About 6 bytes for each write and packet, in the agent's memory and in each branch's recording. That of the etcd example grew from 1.3 MB to 2.8 MB, and that of leases from 55 KB to 69 KB. The time was not measured.
  A tester, which was a model, found the worst case: 60 branches after 1.5 million packets went from 4.5 MB of results to 435 MB, and from 5.0 s to 7.1 s, in single runs on a crowded machine. Its 20,800 pauses showed no false difference, and 90 of 90 planted ones were caught.
- **What remains:** A member's notches end at 32 MiB, which is about six million. After that only the checkpoints go on, and a replay that is paused there says up to which time it was checked.
  A change in the very last entry before a pause is missed once in 16 million times.
- **Rejected:** Counting notches against a recording's 256 MiB would have barred long runs that replay today. A copy could run on to each member's next checkpoint, but for a quiet member that is the run's end,
  and a difference there may have come after the pause. A draft kept checkpoints at each member's 256 longest silences, which leaves a pause amid steady output unchecked.
