# A flush went on after its slow disk was well again

**Found by** a model that ended a stall of an hour after 3 s. The run took the hour, in real time. On Linux 6.1, `fsync` on a suspended device returned within 0.1 s of `dmsetup resume`.

**Cause.** A flush's end was fixed as it began.

**Fix.** When the disk's conditions change, each flush in flight ends no later than one that began then. One cap for all keeps their order. It moves the waiter, the
time at which the data is durable, and the time until which warps are declined.

**Test.** `faults_in_force::a_flush_ends_with_its_stall_and_is_durable`.

**A stall that lasts still costs its length in real time.** It could be held under a timer, as a delayed packet is, and be in flight only for its last 200 µs.
The clocks would be right, since the kernel knows the end and a fault that moves it comes at a stop. But the promise is that no warp happens while a disk
write is in flight, a program's `fsync` is waiting all the while, and `a_slow_flush_takes_its_time_and_is_not_warped_over` holds the manual to that. So it would
need a weaker promise, and was not built.
