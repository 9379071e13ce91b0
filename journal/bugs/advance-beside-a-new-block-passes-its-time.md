# Python's `advance_to` gave a later time if another thread began a block

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** With four threads that took short holds, 64 of 300 calls gave a later time.
- **Cause:** A block that began between the pause and the reply ran the cluster again.
- **Fix:** A block that begins during an advance of its cluster leaves the running to that call, which asks for it once it has its reply.
- **Test:** `test_an_advance_gives_its_own_pause_though_other_threads_begin_blocks`.
- **Cost:** One cluster's blocks begin one at a time. Not measured.
- **Later:** A new connection of `forward`, an `exec`, or another process's hold did the same, and [the reply now has the pause itself](reply-passes-its-own-pause.md).
