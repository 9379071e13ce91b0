# One stuck part could stall every part that waited for a turn

**Found by** a model, by reading. It was never seen on a farm.

**Cause.** The rota awaited every pause before it resumed anyone, and every resume before it dealt again.

**Fix.** It waits at most 100 ms for each. The commands stay in the part's queue, in order.

**Test.** `a_part_that_never_answers_holds_up_no_other`.

**Cost.** A part that is slow to pause shares a core for that long.
