# A thawed member stalled for seconds

- **Found by:** The tester of the network, which was a model.
- **How it showed:** After a freeze of 30 s under four senders, the member ran again 4.2 s after its thaw.
- **Cause:** All withheld packets came at one reading, each was put into a list by a search, and the member was charged for that.
- **Fix:** They are kept in a tree, with each sender's latest landing beside it. The member now runs again after 95 ms, which is the work of receiving
  them.
- **Test:** `a_thaw_can_bring_a_million_at_once` in `machine/jitter.rs`.
- **Cost:** Not measured.
