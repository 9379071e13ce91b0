# Checking a fix

**Problem.** A recording does not fit changed programs, and in a trial a finding's `branch.toml` failed again 1 time in 8. So a pass after a fix showed nothing.

**The choice** (17dac71, d10c879). `retry` places one fault at a time. It runs with the faults so far, finds the next one's line in that run, and replays up to there. Since the replay is
exact, the fault comes as long after its line as it did in the failure, whatever the seed. That costs up to one run more than there are faults.

The shrinker's way was the other candidate: run with all faults, and move those that missed. It was only argued against. A fault at the wrong time often kills the member before it prints the line.

| failure | runs | old programs | new programs |
|---|---|---|---|
| etcd 3.4.16 loses a write in a power loss during a slow flush; the new is 3.4.23, which is mended | 30 | 6 failed | none; exit 0 |
| Redis under Sentinel loses writes in a partition; the new is the same | 20 | 19 | 19; exit 1 |
| the simulated ladder: three faults, each within 200 ms of a line whose time and member the seed chooses | 20 | at least 18 | at least 18, with all lines moved |

Neither real failure had a line in the 5 s before its faults, so those two rows show the counting and not the aiming. The aiming is shown only on planted bugs.

**Seeds.** The failure's own seed was picked for failing with the old programs, so any change at all might pass with it. Half of the runs therefore got new seeds, which [was not enough](bugs/retry-calls-a-shifted-draw-a-fix.md): now all but one do. With free computing the own seed
gives one run, and is used once.

**How many runs.** Thirty were fixed at first. The etcd failure stood at 4 of 21 and only just passed, so with no `--runs` it now goes on, up to 300, until the old programs have failed often enough.
That does not bend the test much: if the two were alike, the first five failures would all be the old programs' 1 time in 32, however long they took.

**Other failures.** A fix that crashes at boot never fails "that way". So runs that fail otherwise are left out of the test, and a kind of failure that only the new programs have gives exit code 1.
