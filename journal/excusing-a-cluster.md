# When a cluster's failure fails a pytest test

**Problem.** The plugin excused a cluster once the test had seen its report, on the guess that the test then expected the failure. Each mend of that guess brought
the next bug: a report in a fixture, in a copy, in a worker, in a `tearDown`. A test that called `wait()` and ignored the answer passed with its server crashed.

**The rule.** Every cluster that a test makes is judged, unless the test's body calls its `may_fail()` or `remove()`. Reports excuse nothing.
In our own tests that cost one line in 13 places.

**Workers.** An earlier attempt had a forked worker pass its reports to the parent, and was undone for a false pass, a false failure and cubic time (96d5df08).
Now the test and its workers append events to one file: a cluster was made, excused or removed, and the body began or ended. The parent reads each event once.

The phases are in the file because of a case that a flag cannot decide. A fixture forks a worker during the set-up, and the worker calls `may_fail()` while the body runs.
The worker's copy of any flag still says "set-up". The order in the file says "body".

**A clean-up** may still excuse what it has broken itself, such as a fixture that stops a server and then removes the cluster. The stricter rule, that only the body ever excuses,
would fail that common fixture, and it hides nothing: the body's failures have been noted by then.

**A fault that acts in a copy.** A live record now lists all the faults that its cluster has missed, and all the needs that are unmet. A fault is met if a copy began with its
need and ended without it. A copy that has a missed fault of its own gives no evidence, since the ledger drops debts that repeat an earlier one.

**What failed.** The first version read records through a new `Cluster` object, which did not know that an `exec` had just run. It then did not wait the 20 ms for that command's
last act, and a crash showed only in the teardown. An existing test caught it. That fact is now an event in the file.

**The test** crosses five places of a crash with four calls in four places, as a plain test and as a `TestCase`.

## What a tester found

The tester was a model that wrote none of the rule. [A pool of processes that outlives a test](bugs/pytest-misses-what-a-shared-pool-does.md) wrote to an earlier test's file or to none, and a worker's last `exec` was known only to that worker.
The session now has one file, and the beginning and end of each test are events in it. That also took the plugin's list of farms away. Pools of threads held.
