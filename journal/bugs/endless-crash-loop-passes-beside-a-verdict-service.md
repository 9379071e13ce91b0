# An endless crash loop passed beside a verdict service

**Found by** a model that tested verdicts. A service exited with 2 a second after each start, for 30 minutes.

**Cause.** A loop was judged only after set-up, which never counted as complete.

**Fix.** A run goes on past its verdict until no service is failing, and set-up excuses nothing from then on. See [the slower loops](slow-or-cut-short-crash-loop-passes.md).

**Test.** `compose::ledger::a_crash_loop_is_no_pass_however_slow_it_is_and_whatever_cuts_it_short`.

**Cost.** Without a set-up, the loop is judged up to three minutes after the verdict, and no sooner.
