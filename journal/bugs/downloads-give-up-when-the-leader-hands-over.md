# Downloads give up when the leader changes

- **Found by:** A tester, a model.
- **How it shows:** `save`, `cp` and `logs` of a paused cluster exit with 3 at once if the leader hands over while their bytes are on the way, although another controller leads a second later and all three only read. `logs` also gives up if its cluster is drained and the old agent then stops.
- **Cause:** In crates/farm/client/src/moving.rs:15 and logs.rs:73, read: only the request is tried again, and never a body that breaks. Python's `Cluster.logs` does go on after such a break.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a download that only reads begins again, or goes on where it was, under the same patience as any other request.
- **Test:** [its reproducer](../../reproducers/open/downloads-give-up-when-the-leader-hands-over.sh).
