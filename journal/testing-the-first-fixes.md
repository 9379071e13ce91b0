# What testers found beside the fixes of losses, false passes and leaks

All testers were models, and none wrote the code that it tested. Each find has its file in `bugs/`.

## The release 38a5cfa4

| part | finds | what held |
|---|---|---|
| the record of clients under faults | 6 | Seven loaded runs, on a folder and on SeaweedFS, met about 440 faults and 500 moves. About 390 runs matched a baseline without faults, and live clusters outlasted a pause of 70 s. |
| the core | 14 | No flushed data was lost, and no clock went back. Of 400 seeds of memory operations, 398 matched Linux, and two gave `SIGBUS` for `SIGSEGV`. The private mapping that once differed after a fork did not do so in 170 runs. |
| the operator's tools | 9 | 32 backups under kills lost nothing, and six old farms outlasted 120 interrupted imports. |

Seven of the core's finds were false passes of one new family: [a way to the disk went round the rules of the plain call](disk-ways.md).

## The fixes

| changes | finds | what held |
|---|---|---|
| [failures](failures-stand.md) and [void runs](void-runs.md) | five regressions, and one gap | In three records of 2,579 verdicts under 313 faults, no failure was dropped and no sick host's verdict counted. Two verdicts were a failure with a later attempt's files, as designed. A store and a backup of 38a5cfa4 opened with the same verdicts. |
| [faults](fault-identity.md), histories and suites | five regressions, and two older false passes | 322 written plans differed from the release only as intended, but for one find. 17 old `branch.toml` files ran with the same outcomes. |
| what a test gets of its project (532ba5b9), disks and `retry` | six regressions, all of the first. One was a false pass. | 46 of 46 runs with disk faults, 7 replays, 4 retries, and Compose's ports. |

Three of the regressions were hangs that came from choosing "the safe answer", a void run, with no bound on how often it was given.
No new tester has tried the grants of memory, the reserve on a disk, the way of a move, the deletion of checkpoints, the nodes' program, or the fixes of these regressions.

## Leads with no script

- `real_limit` probably also counts time on a starved host, and a spread cluster's wait for a silent peer.
- Each new leader starts the timers of claims and owners from zero, so an unclaimed cluster outlived many restarts.
- With a full store, `drain --wait` once called a host empty while a cluster's ending was not yet stored.
- A restore that undoes a `cancel` leaves the episodes that were running `incomplete`.
- A cancel during a move of over 10 s may be forced, and lose `results`.
- `mremap` gave `EFAULT` on some private file mappings beside uses of `/proc/self/mem`.
- A pytest parameter whose `__dict__` raises fails the listing of `--each`.
- One written aimed `freeze` cuts a sweep's draws of `kill` to about a third, and two small sweeps then exited with 1.
- A guest that has failed to list a folder of mode 711 no longer finds the files in it.
- `uv run -qm pytest` is refused, since `-qm` is kept whole.
- A branch whose drawn fault was left out for a written one may say that no member had its role, although one had.
