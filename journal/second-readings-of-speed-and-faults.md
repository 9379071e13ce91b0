# Second readings of the work on speed and on new faults

The reader was a model that wrote none of these changes. It only read them, and ran no test.
It listed each commit after aad84e86 that removed or changed a line of a test, a check or a reproducer. These are the ones that no other second reading has. **None is looser.**

| commit | test | ruling |
|---|---|---|
| 9df76b3d | `all_kinds_of_fault_together_act_and_end_and_replay` | **Stricter.** No kind is exempt from acting, and the seed and the sizes are the same. The test takes its kinds from the sweep's, so its runs changed when c3e838c9 took stale lookups out of sweeps. Those are no longer tried together with the other faults. |
| a32c935d | `disk_faults.c` | **Stricter.** All ten earlier calls stay, and twelve are added. Linux's side is now also remounted by force, so the test compares with [the state that the fault claims](second-readings-of-names-and-paths.md#what-linux-does), and not with what Linux 6.1 does after an error alone. |
| a32c935d | `path_faults.py` | **As strict.** An append through an open descriptor must now succeed, where it had to get `EROFS`. Each is one exact answer, and `disk_faults.c` compares the new one with Linux. The other three changes must still be refused. |
| 960ae34b | the simulated retries in `sequential.rs` | **Stricter.** `fixed` needs at least 30 runs of the new programs, where 7 could do. The ranges of means now count the old programs' runs, and no upper end rose. The bound on luck depends on the same count as before, since the two counts were equal then. Seeds and the bound on gaps are the same. |
| 1ef2d52c | `more_boots_of_one_prefix_are_stored_only_as_others_are_used_up` | **As strict.** The extra id went from 9 to 99, and so is still past the limit, which went from 4 to 64. |
| 3ff5172d | `fault-beneath-a-stall-counts-as-having-acted.sh` | **Stricter.** Only its comment changed. It moved from `open` to `mended`, so the bug must now not show. |
| 4b37a5ba | the tests of `warmth.rs` and `swarms.rs` | **As strict.** New fields get values that keep the old behavior. |
| a4c6c658, f9a014ac, c3e838c9, d67276c4 | `stage_tests.rs`, `sharing.rs`, `names_and_paths.rs`, `teams.rs`, `sick_hosts.rs` | **As strict.** Only imports and one `pub` changed. The rest are new tests. |

b042f874 changed `node/src/test/readiness.rs`, which is part of the product. It waits 200 ms longer for each node past the hundredth, so no test's cluster gets more time.

No `#[ignore]`, skip or stub was added. No older fault test's limits, timing or seed changed.

## Audits that share their listings

In bdfe831e no check is weaker. Each member's socket is still checked first, and its search still lies between two listings that must be equal. Each process's count of switches is still read before the search and after it.
The init serves nothing and reaps nothing from the first step to the last, so a process that starts meanwhile is in the second listing. A member is closed to new processes when it asks, which is no later than before.
A listing that fails now refuses all the members that share it, and they ask again.

## Memory at the end of a batch

[An earlier version](whole-farm.md#the-runs) ran a host out of memory. c4f2de41 makes that less likely, but does not rule it out.

- The check of the old host is for each move by itself: it must have four times that cluster's size available. Four moves may start on the same report of its load, and none leaves the host its reserve.
  The agent's own checks, before a save and before a restore, compare with what is free at that moment and reserve nothing.
- An early start needs room for the host's present clusters to grow by half. The new cluster and those that are moving there do not count in that, though ordinary admission still applies.
- "By half" is an estimate, and no test or run on many machines has tried these checks.

No way to a lost or a wrong verdict was found. A move is the same two-phase commit as a drain's, and the episodes of a lost host run again.
A cluster from `start` or `fork` cannot run again, so it would be lost with an agent that Linux killed.

Two changes followed this reading. The old host's check now counts all the moves that leave it. And a host that holds a cluster from `start` or `fork` gets no early start and takes no part in these moves, since such a cluster cannot run again. Neither had a test then. [A later tester](whole-farm.md#what-a-tester-found) wrote the tests, and replaced the checks.
