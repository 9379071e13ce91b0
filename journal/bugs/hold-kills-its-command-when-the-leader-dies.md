# `hold` can end when the leader dies

- **Found by:** A tester, a model.
- **How it shows:** When the leader dies and another controller takes over as designed, `lockstep hold` kills its command and exits with 3, about half of the time.
- **Cause:** In crates/cli/src/cluster/hold.rs:14, read: the lease is 5 s and is renewed every 1.25 s, while a takeover needs the leader's lease of 4 s and more. Python's holds have 20 s, and outlast it.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a hold outlasts a takeover: a longer lease, or an agent that counts no lease while it has no leader.
- **Test:** [its reproducer](../../reproducers/open/hold-kills-its-command-when-the-leader-dies.sh).
