# A copy of `/etc/hosts` keeps a `lookup` fault for good

- **Found by:** A tester, a model.
- **How it shows:** A container that starts during a `lookup` fault gets a copy of /etc/hosts with the other members commented out, and keeps that after the fault. Minutes after the fault has ended it cannot find its peers, and a sound system fails.
- **Cause:** In crates/guest/kernel/src/net/names.rs (`update_hosts`) rewrites the file itself, and at the end mends only that one inode.
- **Why it is open:** No fix has been tried yet. The tester suggested this: at the fault's end, also mend the files that were written with the `# lookup fault: ` mark meanwhile.
- **Test:** [its reproducer](../../reproducers/open/copy-of-hosts-keeps-a-lookup-fault-for-good.sh).
