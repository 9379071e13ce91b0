# Threads that were bound to a CPU made up for their past

Found by a model, in checking [the floors for each CPU](other-group-starves-a-nicer-thread.md), which brought it. Two threads share CPU 0, and a free one has CPU 1.
When four more free ones come, all should have 29%. The bound ones had 42% and the others 23%. No reference was run on Linux.

**Cause.** Free threads went by the highest floor among their CPUs. So they got nothing of CPU 0 until its threads had drawn level.

**Fix.** In [the new choice](group-on-two-cpus-starves-its-sibling.md), the free threads' lead on CPU 0 is bounded, and they move together. The bound thread of the script had 50%, and has 28%.

**Test.** `crowds::bound_threads_do_not_make_up_for_their_past` failed before.

**Considered.** Lifting a CPU's floor to the free threads that wait for it. Those may gain much faster for good, which would level the bound ones and hide their niceness again.
