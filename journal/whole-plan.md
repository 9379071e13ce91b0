# The whole plan, and one run of the file

## The problem

`retry` knew only the faults that had begun, or that a shrink had kept. It guessed the rest from the new file: which branch the failure came from, whether it came before the fork, and whether a plan had been tried already.
Those guesses ran by turns, and other failures in them were dropped. Seven scripts showed a false `fixed` or a false `still_fails`, and two attempts to refine the guesses [were undone](bugs/retry-of-a-failure-before-the-fork-never-heals.md).

## The rule

`fixed` needs `run` of the new file not to fail that way, and the failed branch's whole plan to pass.

| question | options | chosen, and why |
|---|---|---|
| Where does the whole plan come from? | `branch.toml`, the new file, or a file of its own | `plan.json`. Users edit `branch.toml`, a finding's is shrunk, and the new file may have changed. A search's finding carries it, and a shrink is handed it, so `collect` of a detached one has it too |
| Is it skipped where an aimed run had the same faults? | Yes or no | No. Skipping a plan as tried is what broke the first attempt. It costs one run for each seed, which follows the aimed run's recording up to the first fault |
| Who runs the file? | The command, as a second batch, or the retry itself | The retry, with a job for each trunk. A second batch would leave `--detach`, HTTP and a change of leader without the rule |
| Does a failed branch of the file count in the new programs' rate? | Yes or no | No. It has its own line, and can only withhold `fixed`, so Fisher's figure stays an upper bound |
| Which undoing does an aimed fault get, if a shrink has moved it? | Match by time, or by action | That of the nearest fault of the whole plan with the same action which would have been in force at the failure. Any of those is a length that the plan itself has |
| What of results with no plan? | Take the run's faults for it, or never say `fixed` | The run's faults only where they are known to be the plan: it is no finding, and its episode has the branch's name. Otherwise `no_verdict`. The file's run alone would miss a new failure of the branch, and a search's plan before its shrink |
| What must a fault meet? | What all, any or the first of the old programs' new failures met | The first, by its trial's number. With "all", one failure that came early would excuse a fault for good. Passes keep what they lacked and are judged later, so no order of runs matters |

`plans_like`, `came_before_fork`, `origins`, `with_drawn`, `with_written` and `was_spared` are gone. 0ff946fc has them.

## Evidence

`files.rs` in the simulated search draws 150 files with trunks, up to 40 branches, sweeps and shrinks, and takes a run of the file as its judge.
140 of them have a failed branch. With the rule of 0ff946fc, 10 got `fixed` while the file or the whole plan failed, and a sound twin got `still_fails` in 38 and `no_verdict` in 9. Now none does.

A wrong guess: a drawn fault is not marked optional, so the whole plan at first demanded that every drawn fault act. A sweep's branch may miss one, and the script with an idle disk fault caught it.

Several simulated programs took it for granted that every run has a fault. The file's own run may have none.

## What is left

- A written fault of the whole plan that never acts gives `no_verdict`, as `run` gives `incomplete`. Only a new failure with a corrected file changes that plan.
- A search's whole plan is harsher than its shrunk finding, so another bug may show in it and give `fails_otherwise`. Muting it helps only if it is an assertion, since a muted exit still ends the plan.

## What a tester found

The tester was a model that wrote none of this.

| found | answer |
|---|---|
| `collect ID` of a finding, a replay or a trunk [stored the run's own faults as the whole plan](bugs/collect-by-id-takes-a-shrunk-run-for-the-whole-plan.md), which gave a false `fixed` | Mended |
| A true fix [could not get `fixed`](bugs/collected-branch-has-no-whole-plan.md) if its branch had failed before the fork and came through `collect` | Mended |
| A stored episode of 0ff946fc [had its date stepped back](bugs/spell-steps-back-a-stored-episodes-date.md) | Mended |
| With a second bug later in the whole plan, a true fix of the first gets `fails_otherwise`, and `no_verdict` once the second is muted. 0ff946fc said `fixed` | Kept, since the muted exit could hide the first bug under later faults, as it could in a search. The output now names the whole plan, and the manual gives the way on |
| [A replay's folder of 0ff946fc](bugs/retry-takes-an-earlier-releases-replay-for-a-whole-plan.md) passes for a plain run's | Open |
| [An old JUnit file behind a link](bugs/old-junit-file-behind-a-link-is-the-cause.md) still counts | Open |

These held:

- True fixes got `fixed`: the tutorial (23 of 30 runs failed before, and none after), etcd's hunt (10 of 30), and the leases example from a collected batch (6 of 6) and from a search (4 of 6).
- A failure during set-up, from a sweep and from a search: `fixed` for a fix, and `still_fails` for no change and for a bug that moved to the restart.
- A file with 3,000 branches. All ran, in 66 s on four crowded cores with a debug build.
- A search and two retries that 0ff946fc had accepted, across an upgrade of the farm, and the same `retry --batch` again after it. The retries ended with `no_verdict`, as the changelog says.
