# `exec` exits with 0 and drops what a child writes after a silence

- **Found by:** The model that mended [cut output](exec-exits-0-with-its-output-cut.md). Another model showed it.
- **How it shows:** `echo first; (sleep 8; echo last) &` gives only `first`, a notice, and the code 0.
- **Cause:** A child that holds the pipes in silence for 2 s is taken for a daemon.
- **Fix:** Silence alone is no sign of a daemon. [The member's kernel looks at who holds the pipes](../output-after-an-exit.md). Any other child is waited for, and to cut it off is an error.
- **The same mistake:** A driver's `exec` counted its 5 s of silence while the other member was frozen, and so cut a child off with 0.
- **Test:** `exec_output::a_silent_child_that_is_no_daemon_is_waited_for` and `remote_commands::only_a_daemons_silence_leaves_a_success`.
- **Cost:** A silent loop in the background that keeps the pipes now fails its `exec`, after 10 s or a driver's 60 s, and the message says how to start it.
