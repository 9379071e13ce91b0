# A search replayed a branch with another branch's randomness

**Found by** a tester, a model.

**How it showed.** On two hosts, some tries differed from their recordings, and a finding's plan could name another
branch than it ran as.

**Cause.** A stored base run was restored at `fork_at` with one launch's episode, took that launch's fork as it paused,
and was then cached for all. A copy skipped as many forks as had been taken, without comparing them.

**Fix.** It is restored without the forks from that time on. And no copy may follow a recording unless the forks that it
has taken begin its episode's.

**Test.** `a_run_that_has_become_one_branch_cannot_follow_anothers_recording` holds the refusal. Only the tester's
script covers the restoring.
