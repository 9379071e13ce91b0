# `logs` and `timeline` run out of open files

- **Found by:** A tester, a model.
- **How it shows:** Under the usual soft limit of 1,024 open files, `lockstep logs` and `lockstep timeline` cannot read the results of a cluster of several hundred members.
- **Cause:** The merge keeps three files open for each member (inferred), and only nodes raise the soft limit (crates/cli/src/nodes/mod.rs:66, read). 1,000 members failed with a limit of 2,048, and worked with 4,096.
- **Why it is open:** No fix has been tried yet. The tester suggested this: commands that read results must work at 2,000 members under the default soft limit: raise it, or hold few files open.
- **Test:** [its reproducer](../../reproducers/open/logs-of-a-large-cluster-run-out-of-files.sh).
