# Some commands exit with 143 on `SIGTERM`

- **Found by:** A tester, a model.
- **How it shows:** `start --until`, `resume --until`, `wait` and `logs --follow` die of SIGTERM and SIGHUP, so a shell sees 143 or 129 where the manual promises 130.
- **Cause:** In crates/cli/src/cluster/mod.rs (`Command::run`) and inspect/logs.rs, read: these never call `Interrupt::catch`, as `exec` and `run` do.
- **Why it is open:** No fix has been tried yet. The tester suggested this: catch the signals once, around every command.
- **Test:** [its reproducer](../../reproducers/open/sigterm-gives-143-for-commands-that-wait-for-a-cluster.sh).
