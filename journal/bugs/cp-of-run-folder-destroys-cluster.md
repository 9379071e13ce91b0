# `cp` of `/run` panicked the guest's kernel

**Found by** a model that tested clients. The caller's cluster was lost.

**Cause.** The copy looked into `/run/lockstep` with no thread running, and its generator asks who is looking.

**Fix.** With no thread, a generated folder lists nothing, and a lookup in it gives `ESRCH`, which `cp` and `results` put in words. Only a
table's fixed folders can be passed, since a boot mounts on `/sys/fs/cgroup`.

**Test.** `a_copy_leaves_out_what_the_kernel_makes_up`.

**Cost.** None that is known. Speed was not measured.

**Not taken.** Giving root as the owner would mend one generator of many.
