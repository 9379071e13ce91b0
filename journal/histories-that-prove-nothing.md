# Histories that prove nothing

**Problem.** Three kinds of history passed and should not have. In one, all 100 operations had raised. In another, two drivers each handed over half, and a read
in one half ignored a write in the other. In the third, writes that a server had refused counted as "may take effect at any later time", and explained a plain stale read.

**No completed operation** makes the run `incomplete`. It is judged for each name and not each key, since a sound test can have a key whose only write timed out.
It is judged at the verdict, since a driver may call `check()` in every round, and the first may be empty.

**Certain failures** are declared by the type of the exception, and the operation is then left out. The checker and its lines did not change.
Guessing from `ConnectionRefusedError` was rejected: a client library may have sent the request to another server before that refusal.

**Two members** could not simply be joined. A history is checked as it is handed over, so that a search stops at the failure. If the reader hands over first,
it has read a value that nobody has yet written, and the run would fail falsely. A join must therefore put every check off until the verdict, and carry the operations between hosts.
That belongs with a checker that takes whole histories. [That came later](joining-histories.md), and for lines that hold a whole key the cautious answer stands: every host hears of each name that a member uses, and a second member makes the run `incomplete`.
It goes by the name alone. To go by keys would take a stop of the cluster for each key.
