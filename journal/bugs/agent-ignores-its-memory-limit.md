# An agent did not see its own control group's limit

**Found by** the tester of the operator's tools, a model.

**How it showed.** Under `MemoryMax=400M` an agent offered 1.79 GiB, made a fork that did not fit, and Linux killed the source.

**Cause.** The library read only the root group's limit, and counted only anonymous memory as used, where guests' memory is shared.

**Fix.** The agent takes the tightest `memory.max`, `memory.high` or version 1 limit of its own group and those above it. All that is charged counts as used, but for caches of files and reclaimable slabs.

**Test.** `the_tightest_group_from_its_own_upwards_limits_it`, on a made-up tree. The reproducer, under systemd in QEMU, was run once and passed.

**Cost.** A few more reads for each measurement. Not measured.
