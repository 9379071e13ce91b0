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

The news carries the run's lookups, so a failure is judged for missing files even if its record never comes. The
failure itself keeps the paths that it missed, since [an agent or a leader may stop first](bugs/false-failure-of-a-sick-host-sticks-after-its-agent-restarts.md). A base
run's failure counts only for the branches that fork after it.

A search's clusters are not stored, and a new leader goes on from a snapshot that is about a second old. So a search's
shard names its batch, and the batch's record keeps the first eight failures at once. If the search then ends with no
finding, it fails with the first one's reason. Making a finding of it would need the branch's plan, which the snapshot
may lack.

## A wrong guess

At first a cluster whose failure was upheld got the state `ended`. The store takes an ended cluster with no output for
damaged, so `collect` wrote no folder for it. Its state stays `failed`, which is what became of the cluster, and its
report has the outcome.

## The judge

`late_mishaps.rs` holds an episode that fails only once at each of three steps: its results, its evidence and its
upload. At each it fills the disk, kills the agent, the leader or both, takes the store away, drains the host, stops the
agent, or cancels the batch and kills the agent.

One record of 200 s under load, on SeaweedFS with disks of 150 MB, had killed and stalled nodes, outages of the store and
sick hosts. Of its 928 verdicts, 71 had lost an attempt, and no failure that an agent's folder had shown became a pass.
One was a failure with a later pass's files. `checks/chance.py` now kills agents in failures' uploads too.

## What is left

- A run that fills its host's disk with output before it has failed is still a lost attempt. So a test that prints more
  than the disk holds only on its way to a failure is drawn again. Letting such a run go on without its output was not
  built: it would need room for its warps, and the blame for a full disk is laid by what is on it at the end.
- A failure that nobody judged in time is not checked for Python modules that a listing lacked, and a search's failure
  that its leader never judged counts even if it missed a file, unless its host is closed by the time of the news.
- A trial of `retry` that fails just as the leader changes is run again.

## Costs

- Each failure takes one more write to the store, with up to 64 KiB of the paths that it missed, and one more check of its members' files.
- Each start of a batch's cluster, and each round of forks, waits for one commit. A temporary farm has no such wait.
- The link's version is 11. Stored flags of 38a5cfa4 read as a failure that makes a later pass `incomplete`, as they did.
