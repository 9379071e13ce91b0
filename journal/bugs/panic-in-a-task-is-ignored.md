# A panic in one of the leader's tasks was ignored

**Found by** the review of the code, a model.

**How it showed.** By reading: the task's work would wait for ever.

**Cause.** Nothing awaited the task.

**Fix.** A panic ends the term, and the next one takes the work up from the store.

**Test.** `a_task_that_panics_ends_the_term`.

**Cost.** A panic that repeats now costs a change of leader each time.
