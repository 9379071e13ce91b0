# `untried` as an outcome, and one conclusion for a batch

## The problem

A branch that missed a drawn fault was a `pass` with a flag, and a sweep that tested nothing was a list of passes with a string. `run` remembered both.
The API, the metrics, `bench`, `--branch`, Python and three views of the page each forgot one. Seven scripts showed it.

## The choice

- `Outcome::Untried` is an outcome. Most readers then became right by doing nothing, since they compare with `Pass`. The few that mean "nothing failed" call `is_clean`.
- `Batch::conclude` turns a batch's counts into a result and a reason. A search's comes from its status, and is stored as it ends. The API serves that, and the exit code and the page read it.
  The command's own count of sweeps is deleted. It still checks that it has read as many verdicts as the batch has.
- `Reach` says whether a sweep or a search tested what it names.

Stored reports, verdicts and counts with the flag are read as untried. A digest takes untried for a pass, so stored digests stay true.

## When is a sweep with some untried branches a pass?

| rule | verdict |
|---|---|
| never | Rejected. A drawn signal may find its process restarting, so nearly every sound sweep of signals would fail now and then. |
| each kind acted somewhere | The old rule. It passed a sweep with no whole branch, four of whose five members were never hit. |
| each kind acted on each member | Rejected. A sweep over `etcd` and `kubelet` rightly finds no `etcd` on a worker. |
| a member missed N times, whatever the kind | Rejected. With one of five processes on a member and 8 draws, a sound sweep fails 0.8^8, or 17%, of the time. |
| the old rule, one whole branch, and no member that every kind missed three times while none hit it | Chosen. A member fails it only if each kind was really tried on it. |

The last part made two existing tests fail, which took a sweep that could never touch one of its two members for sound. They were changed, with a [second reading](second-readings.md).

## What it cost

`run` and `collect` make one more request at their end. They need a farm of this release, since an earlier one gives no conclusion.
A search that ended under an earlier release has none in the API, and `collect` works it out from the status.

## How it was checked

The eight new end-to-end tests of conclusions, assertions, mutes and `--duration` fail on 9b1f49ad, and passed ten times with nine at once on three cores. The unit tests were not run on the old code.
