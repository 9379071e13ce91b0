# Threads that napped took the CPU whatever their niceness or weight

Found by the tester of the core, a model. Four threads of niceness 19 that napped between jobs left a busy one 30% of the CPU, where Linux leaves it 94%.

**Cause.** Every thread that a timer or a packet woke went before all others, whatever it had had.

**Fix.** If no CPU is free for it, it joins the ordinary queue when it is far ahead of a thread that waits, or of all that run: so far that the rival needs over 6 ms
to draw level, which taking turns never causes. Threads of different control groups are compared where their paths part. The groups' floors now rise at a choice
among one thread too, or a group that had long been asleep would have seemed far behind. The busy thread now has 94%.

**Tests.** `crowds::napping_equals`, `nice_nappers` and `nappers_of_a_light_group` failed before, with 12%. Two `*_within_its_share_wakes_on_time` tests guard what must not change, and passed before too.

**Cost.** A thread that has had more than its share no longer has a CPU within 50 µs of its timer, as on Linux. With control groups, each wake-up of a busy member looks at all waiting threads.
One run each of `pods.toml`, side by side on a crowded host with debug builds, took 235 s before and 246 s after this and the fixes that came with it.
