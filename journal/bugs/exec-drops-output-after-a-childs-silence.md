# `exec` exits with 0 and drops what a child writes after a silence

- **Found by:** The model that mended [cut output](exec-exits-0-with-its-output-cut.md). Another model showed it.
- **How it shows:** `echo first; (sleep 8; echo last) &` gives only `first`, a notice, and the code 0.
- **Cause:** A child that holds the pipes in silence for 2 s is taken for a daemon.
- **Why it stays:** To wait would hang on a real daemon, and to fail would fail its sound test. [The design](../output-after-an-exit.md) has a way that was not built.
- **Test:** `reproducers/open/exec-drops-output-after-a-childs-silence.sh`, which is expected to fail.
