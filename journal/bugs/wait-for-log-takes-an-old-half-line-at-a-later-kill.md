# `wait_for_log` took an old half line at a later kill

**Found by** the tester of the clients, a model. [An earlier fix](wait-for-log-overshoots-a-last-line-with-no-newline.md) caused it.

**How it showed.** Text with no newline from 1 s satisfied a wait that began after a fault at 3 s, since the other stream wrote at 4 s and the member was killed at 5 s.

**Cause.** The client judged the line by its stamp, which was the last write of either stream.

**Fix.** With `whole`, a line that a kill ends has the stamp of its own last write.

**Test.** `a_line_that_a_kill_makes_whole_is_new_then_and_stamped_with_its_own_write`. **Cost:** with `whole`, such a line may follow one with a later stamp.
