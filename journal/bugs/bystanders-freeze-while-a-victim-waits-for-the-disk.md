# Processes freeze while one that was killed for memory waits for the disk

- **Found by:** A tester, a model.
- **How it shows:** While a process that was killed for memory still waits for the disk, every other process of the member stops at its next system call, for up to a second for each victim, though it asks for no memory. So a heartbeat of 10 ms is about 800 ms late.
- **Cause:** In crates/guest/kernel/src/cgroup/memory/killing.rs:209 answers AWAITED for Occasion::Entry to any thread of a group that is over its limit, and await_victim then blocks it until the victim ends or LONGEST_END_NS has passed. Read.
- **Why it is open:** No fix has been tried yet. The tester suggested this: only a process that has taken pages past the limit, or asks for more, may wait for a victim. `Growth::excess` names those.
- **Test:** [its reproducer](../../reproducers/open/bystanders-freeze-while-a-victim-waits-for-the-disk.sh).
