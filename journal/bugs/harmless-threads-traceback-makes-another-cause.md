# A harmless thread's traceback makes another cause

**Found by** a model that tested the fix for [wrapped exceptions](wrapped-exceptions-are-one-cause.md), which brought it to Python. Java and Rust had it before.

**Open.** A worker's bug, followed by the main thread's `a worker failed`, has the same form. To leave the thread's exception out merges all such bugs, which is worse.

**Test.** `reproducers/open/harmless-threads-traceback-makes-another-cause.sh`, which is expected to fail.
