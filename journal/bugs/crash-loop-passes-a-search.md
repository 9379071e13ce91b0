# A crash loop passed a search

**Found by** a model that tested Compose files. A service with `restart: always` aborted at every start after a kill, and the search passed and said nothing.

**Cause.** A restart policy excused every exit.

**Fix.** It no longer excuses the codes of `SIGABRT`, `SIGSEGV`, `SIGBUS`, `SIGILL` and `SIGFPE`. `may_crash` does.
A loop of ordinary codes, as of a Go or Rust panic, still only gives a notice: failing every loop would fail a client that exits because a fault keeps its server down.

**Test.** `a_restart_policy_does_not_excuse_an_abort`.
