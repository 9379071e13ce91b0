# A move to a host whose disk had stalled held up its batch

- **Found by:** A tester of the farm's plans, a model.
- **How it showed:** A host's file system was frozen for 74 s as a cluster began to move there. The farm closed the host, but the batch ended only after the thaw. That happened in both tries in which the agent went on reporting. In four others the agent fell silent, which ended the move.
- **Cause:** A cluster stands still until its new host has restored it. Only a drain gave up a move whose new host took no more work. Moves at a batch's end and off starved hosts did not, and the rule for stuck hosts looked only at the host that a cluster was on.
- **Fix:** Once a second, the leader gives up every move to a host that is not open. Such a move could not be committed anyway, and the cluster goes on where it was. In the one later try with a closed host, two batches ended while it was frozen.
- **Test:** `placing/tests/finishes.rs`.
