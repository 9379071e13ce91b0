# `retry` said `fixed` of a raised time-out

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** Sentinel's `down-after-milliseconds` went from 5 s to 7 s in `examples/hunts`. `retry` said `fixed`, with a luck of 8e-18, and a search of the same file found the failure again in seconds.

**Cause.** A shrink leaves each fault just long enough for the old programs, and a retry moved faults but never lengthened one.

**Fix.** The new programs also get the faults at greater lengths, together and one by one: first the longest that the sweep or the file's own fault allows, and then lengths between. Only plans within the file's rules are run.

**Test.** `evidence::a_longer_time_out_is_a_fix_only_if_no_fault_may_last_so_long`.

**Cost.** One more run of the new programs for each, if a fault has a length.
