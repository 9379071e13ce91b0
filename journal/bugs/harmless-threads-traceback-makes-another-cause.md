# A harmless thread's traceback makes another cause

**Found by** a model that tested the fix for [wrapped exceptions](wrapped-exceptions-are-one-cause.md), which brought it to Python. Java and Rust had it before.

**Open.** A worker's bug, followed by the main thread's `a worker failed`, has the same form. To leave the thread's exception out merges all such bugs, which is worse.

So no rule can pass this script and still call it new when `a worker failed` comes alone, for another bug that prints nothing. These were weighed, and not built:

| option | why not |
|---|---|
| Make the thread's exception a failure of its own | The harmless one would be listed, and be new itself. A mute of the real bug would stop working, since each failure must match, and a shrink for `a worker failed` could slide to another bug |
| Call a failure known if it is the end of a known one | It merges that silent bug with the worker's, and a batch still has two causes |
| Leave out an exception that the program has outlived before | A driver that joins its workers at its end outlives their real bugs too |

**Test.** `reproducers/open/harmless-threads-traceback-makes-another-cause.sh`, which is expected to fail.
