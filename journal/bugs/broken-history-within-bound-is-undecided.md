# A broken history within the stated bound was `incomplete`

**Found by** a model that tested clients. 9,500 operations of five threads with one lost write were too hard to check.

**Cause.** Porcupine remembers a set of all operations with each step, and proving that no order exists takes about 20 steps for each. That
used up 256 MiB.

**Fix.** If Porcupine does not decide, a sweep goes through the returns in time. It keeps the explanations of the moment by which open
operations have taken effect, so its memory does not grow with the history. A read takes effect as soon as it can. Porcupine still goes
first, since it is lucky with valid histories of any overlap.

**Test.** `histories_of_the_stated_size_are_decided_either_way_whatever_timed_out`. The property test holds each kind of sweep against
trying every order.

**Cost.** On a crowded machine and in a debug build, 10,000 operations of five threads took 0.1 to 1.2 s to decide either way, before the
search for the first impossible one. A history that stays undecided now takes up to five sweeps longer.

**Not taken.** A larger budget would need over 1 GB in the worst case, and such histories have no quiet points to cut at.
