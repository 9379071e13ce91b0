# Deleted batches' uploads keep a store full

- **Found by:** A tester, a model.
- **How it shows:** Once one team's uploads have filled the store, deleting every batch frees none of that room, and other teams' runs wait without end to store their results. No command deletes an upload, a team has no share of the store, and unused uploads stay for `--retention` (a week), and for a day at the least. Each edit of a `[test]` project is a new upload.
- **Cause:** In crates/farm/controller/src/farm/uploads.rs (inferred): uploads go only by their age, as docs/reference/farm.md says, however full the store is.
- **Why it is open:** No fix has been tried yet. The tester suggested this: in a full store, uploads that no batch or cluster uses give way to results, after a short grace for a submission that is on its way. Or uploads stop short of a full store.
- **Test:** [its reproducer](../../reproducers/open/deleted-batches-uploads-keep-the-store-full-for-a-week.sh).
