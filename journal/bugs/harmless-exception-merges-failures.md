# Another thread's harmless exception merges two failures

**Found by** a model that tried [the naming of failures](../naming-failures.md) on real output. A thread raised, the program went on, and within a second it exited for a reason of its own.
The exception was taken for the cause, so a search counted two bugs as one.

**Cause.** The first panic of the last second was the cause, whatever followed it. That holds for Go, and for the main thread of Rust or Java, whose panic ends the program.

**Why it first stayed open.** The same output is just as often right: a worker raises, and the main thread then says only that a worker has failed. Output cannot tell the two apart.

**Fix.** So neither is chosen. A panic of another thread that is followed by more than its own trace counts together with the last words, and both places are kept. Last words that say
nothing, such as `shutting down`, are left out, and so is a second panic at the same place.

**Cost.** One bug is split if other threads log different lines after its panic, or if a harmless exception comes only in some runs. That was not measured. A split costs a row, and a merge loses a bug.

**Test.** `a_threads_harmless_panic_does_not_merge_failures`, and `a_panic_that_its_program_outlives_counts_beside_the_last_words`.
