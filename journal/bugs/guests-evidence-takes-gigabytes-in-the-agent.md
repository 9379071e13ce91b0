# A member's evidence can take gigabytes in its agent

- **Found by:** A tester, a model.
- **How it shows:** A member with 128 MiB of memory makes its agent take 1.4 GB, by leaving 16 MiB of JSON as evidence. The limits allow eight times as much.
- **Cause:** In crates/farm/evidence/src/cluster.rs:26-28 (read). Four lists of up to 32 MiB each are parsed into `serde_json::Value` in the agent, which takes about 90 times their size, for each failing cluster at once.
- **Why it is open:** No fix has been tried yet. The tester suggested this: the diagnosis reads only the fields that it needs, into types of its own, with a limit on the number of objects.
- **Test:** [its reproducer](../../reproducers/open/guests-evidence-takes-gigabytes-in-the-agent.sh).
