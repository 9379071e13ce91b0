# `hold` never reaped its command's daemons

- **Found by:** The second tester of clients, which was a model.
- **How it showed:** A script that stopped a daemon and waited for it with `kill -0` waited for ever.
- **Cause:** `hold` adopted orphans, but waited only for its own child.
- **Fix:** It reaps every child on SIGCHLD.
- **Test:** `streams::a_daemon_that_ends_under_a_hold_is_gone`.
- **Cost:** None.
