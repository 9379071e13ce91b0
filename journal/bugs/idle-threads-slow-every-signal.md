# A signal was charged for every thread of its process

Found by the tester of the core, a model. Beside 3,000 sleeping threads, `raise` read 110 to 150 µs, where Linux takes 4.

**Cause.** `retarget` walked all threads at each send, take and change of mask.

**Fix.** A signal for one thread touches only that thread, unless one for the whole process is pending too. The other walks are off the clock beyond 200 threads (`Process::survey_threads`):
for a signal to the process, the limit on queued signals, a CPU timer's taker, `getrusage` and `/proc`'s sizes, and `pids.max`. So is leaving a crowded futex at a time-out.
A signal sent to a thread that is already ending no longer kills or stops its process, as on Linux.

**Test.** `crowds::signals` failed before. The other walks have no test, and were not measured.

**Cost.** A signal to a whole process still takes real time for each thread, and the caches that the walk empties are charged.
