# A full TCP pool stalled a corked sender

**Found by** a tester of the guest kernel's changes, which was a model, as a lead. With the pool full, a corked send of 1 MiB over loopback took 52 s.
It came with the fix of `stalled-readers-get-a-tcp-sender-killed-for-memory`.

**Cause.** The sender had room for 4 KiB, which is less than a segment, and waited for them to be acknowledged. The cork held each such piece for 200 ms.

**Fix.** A write that finds the pool full pushes what is corked, as Linux does before it waits. That alone left 9 s, since each piece then waited for a delayed
acknowledgement. So a receiver whose pool is full acknowledges at once. How long Linux takes here was not measured.

**Test.** `a_cork_does_not_hold_the_data_that_a_full_pool_waits_for`.

**Cost.** Each send looks once more for packets and events; not measured.
