# A host's errors never reach a program

The guest kernel used to pass on whatever error the host gave it. A data folder that was mounted `noexec` showed what that
does: programs failed, and so did their episodes. Lowering a paused guest's limits with `prlimit`, or cutting one of its
base files short, gave the same wrong `fail` for processes, mappings, descriptors and reads.

Refusing each bad setting when the agent starts would miss whatever changes later, such as an upgrade or a failing disk.
So the platform layer names the errors that a program's own arguments can cause, and any other ends the host process, which
fails the cluster. The kernel has to reach its own limits before the host does, so it now counts the regions that
`mprotect` and `munmap` cut. Checking that a base file is unchanged costs a `stat` for each open on the host. In a dev build,
3,000 runs of `/bin/true` took 3.99, 3.89 and 3.72 s without it, and 3.91, 3.91 and 3.74 s with it.

That alone only turned `fail` into `cluster-failed`. A sick host fails fast, so it was always the least loaded, and took
all 4 attempts beside an idle, healthy host. An agent that died of each cluster and started again took all 30. So an episode
that keeps failing waits for other hosts. It does not do so at the first failure, since the queue waits behind it.
