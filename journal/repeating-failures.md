# Failures first, and repeating only those

## The problem

With `--fail-fast 10`, a suite whose broken episodes sort last had 46 passes before it stopped, in every batch. And to run two failures of 300 again, one had to name their files. For the tests of `each = true` that means the runner's own filter.

## Who remembers

| option | verdict |
|---|---|
| The folder of results | Chosen for both. It is all that a temporary farm has, and a CI job can cache it. |
| The leader's memory, by team and name | Chosen for the order. A CI job has a fresh checkout. It is lost with the leader, which costs one batch its order. |
| Names in each batch's record | It would outlast a leader, but every submission would scan the batches, and each record would grow. |
| `--failed-of BATCH` | Not built. `collect BATCH --brief` fills the folder, and `--only-failed` then does the same. |

The hint in a submission is taken out before its digest is made. Otherwise repeating `run --batch NAME` would be refused once the first had written its results.

## Seeds and names

A seed follows from an episode's place in its submission, and a branch's from its trunk. So a partial repeat submits everything, and `only` marks the other slots as done. Sending fewer episodes would have renumbered them.

A batch draws its seeds, so a repeat would get new ones, and a rare failure would pass and replace its own folder. Hence `only` carries each run's earlier seed.
Setting it in the episode would not do: episodes with different seeds share no boot and no kept stage, and a repeat's seed cannot be turned back into its episode's. The date is the new batch's.

Episodes that share a boot count on their order, since each trunk knows how many will take it. So the failures are planned as a group of their own, and are not just moved to the front. That can cost one more boot.

## Never a pass of the whole

pytest's `--lf` exits with 0. Here the passes that were left out may be of other code, so the batch concludes `incomplete`, which the page, Python and `collect` all show.
The command exits with 5 and not with 1, so that a script can tell "fixed so far" from "still fails". JUnit gets one error, since many CI systems read only that file.
Sweeps are not judged in such a batch, since a part of a sweep says nothing of what was tried.
