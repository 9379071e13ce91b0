# A failure is written once

## The problem

One field of a record held both what the test did and what the farm did, and six places overwrote it. Only a failure
with `on_failure` was known to the leader before its hand-in. Failures leave larger files than passes, so mishaps hit
them more often, and each time the episode was drawn again. Testers, who were models, showed that in thirteen scripts.

## The rule

Once a run has failed, its episode never passes and the command exits with 1. A later mishap costs only files, with a
notice. Only an unfit host voids a run, and so do altered files of its members, which are checked before the news goes.

A shard makes a `Failure` once, in a `OnceLock`, before it collects anything. That travels and is stored apart from the
record. So the places that overwrite a record may go on doing so, and a new one cannot bring the bug back: one function,
`uphold_failure`, has the last word on every ending.

## Options

These were weighed by reading the code. Only the chosen ones were built.

| question | option | ruling |
|---|---|---|
| What follows the loss of a failure's files? | The failure is the verdict at once, with no files. | Simplest, but most failures repeat, and a killed agent would cost their logs, which it did not before. |
| | The episode runs again, and a pass is `incomplete`, as before with `on_failure`. | A last attempt that is `cluster-failed` or cancelled still hid the failure, `incomplete` yields to exit code 3, and a search makes no finding of it. |
| | It runs again only for files, and keeps the first failure unless it fails itself. | Chosen. The report says whose files it has, and is not replayable. |
| What of a run whose start was never stored? | Its shard names its slot, and a new leader adopts it. | The new leader may have run the slot again and delivered a pass before that host joins. |
| | A cluster starts only once its placement is stored. | Chosen. It also makes true the manual's "nothing starts". |
| What of `results` with no room? | Drop them all. | The recording has their digest, so the replay would differ. |
| | Leave out each file that fails, and go on hashing. | Chosen. |

The news carries the run's lookups, so a failure is judged for missing files even if its record never comes. A base
run's failure counts only for the branches that fork after it.

## A wrong guess

At first a cluster whose failure was upheld got the state `ended`. The store takes an ended cluster with no output for
damaged, so `collect` wrote no folder for it. Its state stays `failed`, which is what became of the cluster, and its
report has the outcome.

## The judge

`late_mishaps.rs` holds an episode that fails only once at each of three steps: its results, its evidence and its
upload. At each it fills the disk, kills the agent, the leader or both, takes the store away, drains the host, stops the
agent, or cancels the batch and kills the agent.

## Costs

- Each failure takes one more write to the store, and one more check of its members' files.
- Each start of a batch's cluster, and each round of forks, waits for one commit. A temporary farm has no such wait.
- The link's version is 11. Stored flags of 38a5cfa4 read as a failure that makes a later pass `incomplete`, as they did.
