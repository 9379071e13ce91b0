# Checkpoints of long runs

**Problem.** A week of three etcd members takes about an hour of one core. Its replay took as long, so a failure on the last day cost an hour to reach again. If its host died, the next attempt began from the boot.
Snapshots existed, but only a `fork_at`, a search or an earlier replay left one.

## How a checkpoint is found

| option | |
|---|---|
| By a key of the episode, its seed and its date, as a replay's own snapshots are | Two runs with one seed and date have the same key and other pasts. The recording tells them apart only after the snapshot has been fetched, and with free computing it is empty. A failed match also discards the other run's snapshot. |
| By the id of the boot | Episodes that share a boot differ in their late members. |
| **By the id of the cluster that ran** | Chosen. The recording lists the ids, and the leader stores each lost attempt's id with its loss. Nothing is matched by likeness. |

A replay also compares a digest of the episode up to the checkpoint, so a folder that somebody has edited starts from the boot.

## How the next attempt goes on

Each of the three existing ways to restore was wrong for it.

- A *continuation* takes its future from another episode, so it refuses any run that has completed its set-up or whose guest has asked for a fault. That is every Kubernetes run.
- A *copy* gets new randomness. With free computing, one seed and date would then give two digests, depending on whether a host had died.
- A *move* waits to be fenced, and brings its holds and its warp log beside the snapshot.

So there is a fourth, which changes nothing but the state of pauses. The test compares such a run's output with that of a run that was never lost.

A checkpoint is used only if every lost attempt was the farm's doing, on a host that has not been closed. A run that broke by itself may have been broken already at its checkpoint.

## What it costs

The first design made a paused copy and saved that, as a cached base run is saved. That copy is a continuation, with the refusals above. Saving the running cluster itself stops it only while each guest forks, and the store is asked after it has gone on.
An agent saves one at a time, since a batch's runs come due together and each save takes its cluster's memory again.

The gap is 8 minutes and not 10, so that a restore and a somewhat slower replay still reach any moment within ten. It counts only the time in which the cluster runs. No episode of the kubeadm suite lasts that long, so the suite pays nothing.

## What a tester found

The tester was a model that wrote none of this. It ran real agents with a checkpoint every 100 or 500 ms, once for each case. Most episodes had free computing, a seed and a date, so that an undisturbed run gave the digest to expect.

| case | result |
|---|---|
| Two hosts were killed in a row, and the leader between them. The episodes had a guest's own faults, a history with and without a lost write, evidence, `results` and a capture. | The digest was that of a run with no checkpoints. So was every file but the report, the record and the recording. |
| Compose services with a test template, and faults that count from set-up, lost their host. | Both went on from a checkpoint, with the same digest and files. |
| Two hosts were drained in turns eleven times, and one batch was cancelled meanwhile. | The run had one attempt and the same digest. The cancelled one was `incomplete`. |
| Three busy runs with charged computing had an agent of one core. | Replays from four of one run's checkpoints were exact. |
| The last checkpoint was damaged. All were damaged. All were deleted. | It went on from an earlier one in the first case, and started afresh in the others, with the same digest. |

Reading found two holes, which are mended: [a sick first host](bugs/resumed-run-hides-its-sick-first-host.md), and [another team's checkpoints](bugs/replay-starts-from-another-teams-checkpoint.md).
An audit of a resumed run was only read. It replays from the boot, and can close a host only for that host's own replays.

## A trial

`benches/week.py` ran with a release build of 930d0317 on a crowded machine, at about 600 s for each day. Its host was killed at day 3.5, and 7 s later the next attempt was going on from day 3.28.
It was stopped after day 4.5 for lack of time. With `--days 0.04` and a checkpoint every 10 s, three moments were reached in 4 to 13 s, and the replay had the run's digest.

**A whole week** ran later with a release build of 1eaafd0f, on two crowded cores, and passed after 4,996 s. Its host was killed at day 3.5, and the second attempt went on from day 2.7.
A replay reached the end of the seventh day in 222 s, and had the run's digest. Two random moments, days 4.98 and 1.86, took 219 and 50 s.

The agent's memory is not flat. It was 109 MiB after one day, 172 after two, and then grew by about 28 MiB a day.

## What is left

| what | why |
|---|---|
| The recording is still in the agent's memory, with its cap of 256 MiB | Lifting it needs three changes: the log of measurements as a spool, a recording that is written and read as a stream, and a replay that feeds each kernel its log piece by piece. Today a replay gives a kernel its whole log at once. A week of etcd fits, and three Kubernetes nodes reach the cap after about 16 hours. Such a run goes on, and still survives its host. |
| A lost branch starts again from its fork | The leader retries a branch by forking its base run. Its checkpoints do serve its replays. |
| Clusters from `start`, and spread clusters, take none | A client can `save` its own. A spread cluster's parts would have to be saved at one stop and stored together. |
