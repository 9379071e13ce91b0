# Each request for an episode parses its whole batch

- **Found by:** A tester, a model.
- **How it shows:** Each `GET /batches/{id}/episodes/{index}` reads and parses the batch's whole submission, with no bound on how many do so at once, so 32 requests for 1 kB each take 3.5 GB in the leader. `GET /batches` has no bound either: with 20,000 batches, 30 lists at once took 1 GiB and broke the agent's link. 80 unread replies of one large sweep kept 5.9 GB (both seen).
- **Cause:** In crates/farm/controller/src/farm/batches/mod.rs:48 (read). http/admission.rs meters only bodies that come in, and `room_to_download` lets every JSON reply pass.
- **Why it is open:** No fix has been tried yet. The tester suggested this: what a team's requests make the leader load or build counts against the same 256 MiB as its large bodies, and one episode is read without the others.
- **Test:** [its reproducer](../../reproducers/open/each-request-for-an-episode-parses-its-whole-batch.sh).
