# Threads that each started the next kept older ones off the CPU

Found by the tester of the core, a model. Beside a chain of short threads, 50 ms of work took 4 s or more, where Linux takes 0.1 s.

**Cause.** A new thread started at the run queue's floor, and the floor rises only to the least of those that wait. A fresh thread was always waiting, so it never rose.

**Fix.** A new thread or process starts with what its maker has had, the present slice included. That is not enough for a chain whose links start the next
first and work afterwards. So a thread that ends or sleeps also leaves its lead over the floor to the next new ones (`Queue::note_left`).
A fixed debit of one slice, as CFS has, was considered and not tried: each command of a script would wait a slice for any busy thread.

**Tests.** `crowds::threads_that_*` and `crowds::processes_that_start_the_next`, with free computing. All four failed before.

**Cost.** An old seed gives another order. Speed was not measured.
