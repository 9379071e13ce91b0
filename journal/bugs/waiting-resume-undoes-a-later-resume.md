# A waiting `resume` undid a later `resume`

**Found by** the tester of the core under faults, a model.

**How it showed.** `resume --until 15s` waited, a plain `resume` lifted that end, and the leader restarted. The cluster paused at 15 s.

**Cause.** The waiting command gave its order again. It guessed from the cluster's state whether there had been a later one, and a running cluster does not show that.

**Fix.** A cluster's first part remembers the ids of its last 4,096 orders to resume, through moves too, and a repeat only waits. Python numbers its tries as the commands do. Both clients' guesses are gone.

**Test.** `a_resume_that_is_sent_again_undoes_no_later_order`.

**Cost.** Up to 32 KiB for each cluster.

**What failed, or was rejected.** [The guess](repeated-resume-undoes-a-later-pause.md) was the first attempt.
