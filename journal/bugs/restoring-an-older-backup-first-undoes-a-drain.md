# Restoring an older backup first undoes a drain

- **Found by:** A tester of the operator's tools, a model.
- **How it shows:** A lost store is restored from Monday's backup by mistake, and then from Friday's, with no controller in between. A host that was drained on Tuesday gets work again. 9b1f49ad keeps the drain.
- **Cause:** A restore keeps the hosts of any state that follows its backup. The first restore's epoch does, though its records are Monday's.
- **Fix:** Open. Keep them only from a state that a leader has changed since the backup.
- **Tried:** Nothing in code, for lack of time. `State::follows` takes any later epoch for later records. To tell them apart, a restored state must say how old its hosts' records are, and a wrong rule would lose the drains and moves that a restore keeps now.
- **Test:** `reproducers/open/restoring-an-older-backup-first-undoes-a-drain.sh`.
