# Another thread's harmless exception merges two failures

**Found by** a model that tried [the naming of failures](../naming-failures.md) on real output. A thread raised, the program went on, and within a second it exited for a reason of its own.
The exception was taken for the cause, so a search counted two bugs as one. It still exits with 1.

**Cause.** The first panic of the last second is the cause, whatever follows it.

**Why it is open.** The same output is just as often right: a worker raises, and the main thread then says only that a worker has failed, or the server logs its shutdown.
Adding the last line to the name would split each such bug by whichever thread logged last. That was weighed on paper, and not measured.
Python's threads do get both, since all their exceptions had one name until then, and so nothing that held was lost.
