# Idle agents kept 75 to 110 MiB that they had freed

**Found by** the tester of the record, a model.

**How it showed.** Reading large warp logs left 106 to 114 MiB in an idle agent. Once, the check's `no_leak` rule found two agents at 91 and 94 MB, from under 20.

**Cause.** Once glibc has freed a large block, it serves blocks of that size from its arenas, and lets each keep twice that. It never gives back pages between blocks in use. The check's one failure was not reproduced, so its route is not known. Threads and descriptors were down in that round, which rules out a part that lived on. The likeliest route is the search of late members' files for certificates, which read each whole, and is gone.

**Fix.** Both of glibc's thresholds are fixed, and nodes call `malloc_trim` every 10 s. That covers all memory that was freed, by any route, and the check's bound is unchanged.

**Test.** The `no_leak` rule of `checks/`, and the reproducer, which is in `reproducers/mended`.

**Cost.** Blocks of over 256 KiB are mapped anew each time.

**What failed, or was rejected.** Two more rounds of the check on the old build, under a load of 100, left no agent over 18 MiB. Nor did one in which glibc asked for huge pages, as on a host that always gives them.
