# The check of a history cannot be stopped

- **Found by:** A tester, a model.
- **How it shows:** Nothing can stop the check of a history. With 50 busy clients, the built-in `register` workload needs about 5 s of checking for each second that it ran, so a run with `real_limit = "15s"` goes on for minutes, and one of nine minutes would for most of an hour. On a farm, `status`, `pause` and `logs` of that cluster hang meanwhile, and after `rm` the agent still burns a core that `hosts` shows as idle.
- **Cause:** In crates/host/world/src/histories.rs:270, read: the check runs on the shard's own thread, and never looks for a stop. Its bounds (crates/host/history/src/register/order.rs:18) hold for each key alone, and the workload makes a new key every 100 operations.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a check can be abandoned at a limit, a cancellation or a removal, and does not keep its shard from answering.
- **Test:** [its reproducer](../../reproducers/open/check-of-a-busy-register-history-ignores-real-limit.sh).
