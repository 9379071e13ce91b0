# A fault after a workload's final reads is not checked

- **Found by:** A tester of the fix for keys that are not read after a fault, a model.
- **How it shows:** A Redis that saves nothing loses power 10 s after the workload's end, and the run passes.
- **Cause:** A final read excuses its key from being read after any later fault, and not only after one that comes among the final reads.
- **Why it is open:** Nothing checks a history again for a fault that comes after its last check.
- **Test:** [its reproducer](../../reproducers/open/fault-after-a-workloads-last-read-passes-unread.sh).
