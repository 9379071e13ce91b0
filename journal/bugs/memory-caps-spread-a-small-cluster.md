# Memory caps alone spread a small cluster

**Found by** the tester of the known bugs, a model.

**How it showed.** Six episodes of a few MiB took 57 s, and 1 s without their caps.

**Cause.** The sum of the caps chose the number of hosts.

**Fix.** An episode of a batch is tried on one host, and spread only once it has run out of memory there. That was in place already, and the script passed.

**Test.** `farm_memory::caps_do_not_spread_a_cluster_that_fits_one_host`.

**Cost.** A cluster that needs several hosts loses one attempt first.
