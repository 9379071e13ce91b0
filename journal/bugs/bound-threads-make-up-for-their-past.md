# Threads that are bound to a CPU make up for their past

Open. Found by a model, in checking [the floors for each CPU](other-group-starves-a-nicer-thread.md), which brought it. Two threads share CPU 0, and a free one has CPU 1.
When four more free ones come, all should have 29%. The bound ones have 42% and the others 23%. No reference was run on Linux.

**Cause.** Free threads go by the highest floor among their CPUs. So they get nothing of CPU 0 until its threads have drawn level. They still share CPU 1 fairly, and none starves.

**Not tried.** Moving the floors together, with all of a CPU's threads, whether they wait, run or sleep.

**Measured.** The script's bound thread has 50%, and has 28% on a6def2a0.

**Considered.** Lifting a CPU's floor to the free threads that wait for it. Those may gain much faster for good, which would level the bound ones and hide their niceness again.
