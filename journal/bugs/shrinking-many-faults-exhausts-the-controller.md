# Shrinking 2,000 faults exhausted the controller

**Found by** a model that tested limits. It took 3.3 GB and wrote snapshots of 1.4 GB, and with a cap it died at every start.

**Cause.** A round made all its tries at once, three for each fault, each with a copy of every fault.

**Fix.** A drop is spelled out when it is given out. No try is stored, since a restart began the round again anyway.

**Test.** `the_state_of_a_shrink_grows_only_in_proportion_to_its_faults`.

**Cost.** None. An older snapshot's tries are ignored.
