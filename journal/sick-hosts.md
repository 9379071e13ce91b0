# Hosts that live, and are wrong, slow or stuck

## The problem

At 0ff946fc the farm dealt with whatever died, and kept no account of a host that stayed up. Load tests, run by a model, showed three things:

- One host of twelve lacked a program that a script called, and 90 of 107 sound CI jobs failed. It failed fast, so it always had room.
- A host under QEMU's emulator got 7 of 7 verdicts wrong, since its guests were charged 36 times as much for their work.
- A host whose disk was frozen went on sending heartbeats. `cancel`, `real_limit` and a drain's deadline all waited for its word.

## What counts as evidence

| option | why not, or why |
|---|---|
| Suspect a host whose runs fail more often, and run its failures again elsewhere | It repeats failures and keeps passes, so a rare bug is reported less often than it happens. A broken change also makes every host a suspect. Not built. |
| Confirm exit codes 126 and 127 on another host | The same bias, and a script may swallow the code, or skip its check and pass. Not built. |
| Have hosts compare a digest of all their system folders | Any unrelated package would close a host. Not built. |
| Ask other hosts for the paths at which a run found nothing | Chosen. The agent has those already for the recording, it needs no outcome, and only differences that a run met count. |

The question is asked for every run before its verdict counts, passes too. A majority decides, so two hosts close nothing: the one that has a file may be the odd one.
Fewer than half of the hosts can be closed, since each may lack something else. Opening needs a majority too, or a reboot of the sound hosts would open the sick one.

Only programs and libraries were to count at first. But a missing data file or folder gives the same wrong verdict, and telling them apart is a guess. So every path counts but `__pycache__`.
The cost is that a host of another distribution may be closed for a harmless file. `hosts` names it.

Evidence can still depend on the outcome: a script may call `gdb` only once its check has failed. Then only a real failure shows that the host lacks it, and the next attempt would most likely pass.
The first version left that failure in `retries` alone. Now a pass counts only if it looked for one of the files that the failed attempt lacked, and is `incomplete` otherwise.
Replaying the first attempt up to its look and going on elsewhere would be exact, but not every run can be replayed, and it was not built.

**What is left.** Files with other contents are not compared. Python's modules came later, and are described at the end.

## The probe of speed

Rounds a second, from a release build on a shared EPYC VM under a load of 60 to 120. Each reading is the quickest of 32 samples, and the range is of 40 readings.

| fixed work | on the host | under `qemu-x86_64` |
|---|---|---|
| 200 formatted strings into a `BTreeMap` | 26,500 to 48,900 | 2,700 to 5,600 |
| a chain of calls with a square root | 15,800 to 17,400 | 3,700 to 5,300 |
| a chain of calls with two multiplications (chosen) | 73,900 to 83,100 | 7,000 to 9,500 |

The first looked most like a real program, and was built first. But the quickest sample does not escape a busy sibling thread, and its factor of 1.85, times two for the hardware, would have closed a sound host.
The chain leaves the core's units idle, so a sibling costs it 12%. Nineteen spinning processes on the probe's own core changed nothing even for the first, since a sample takes 13 to 30 µs.
The chain sees a slow clock or an emulator. It does not see a small cache or slow memory.

Charged time against peers' was the other option. It depends on the episode, and failing runs are often the slow ones.

The threshold is three, near the geometric mean of two, which must close nothing, and five, which must.

## The stalled disk

A probe that creates a file and flushes it waits for the journal, and so for other files' data. That can take many seconds on a disk that is only busy, as with large images.
A write with no flush does not see a stalled device. So the probe overwrites one block and calls `fdatasync`.

A stalled host's episodes leave only if another host is open, since a farm of one host gains nothing by dropping them. One that is past its `real_limit` there is a lost attempt and not `incomplete`: the host spent the time.
With a frozen file system, four episodes of a second took 15 s, where they had not ended after 100.

## One host of twelve

Twelve agents of one place ran 120 episodes of 3 s in real time, on a debug build and a shared machine. The episode fails in one run of 20, by its seed. Each row is one run.
The disk's faults and the freeze came after 4 s. The slow hosts only pose as slow, by a test hook that repeats the probe's work.

| the first host | the batch took | passed, failed | lost attempts | `hosts` said |
|---|---|---|---|---|
| is sound | 34 s | 112, 8 | 0 | `up` |
| is twice as slow | 35 s | 112, 8 | 0 | `up` |
| is five times slower | 35 s | 112, 8 | 0 | `closed`, for its speed |
| lacks `seq` | 35 s | 112, 8 | 1 | `closed`, for `/usr/bin/seq` |
| has a frozen file system | 37 s | 112, 8 | 1 | `closed`, for its disk |
| has a full disk | 33 s | 112, 8 | 0 | `closed`, for its disk |
| is stopped by a signal | 35 s | 112, 8 | 1 | `lost` |

The cost on a healthy farm was not measured against 0ff946fc. By arithmetic a probe takes 0.02% of one core, and up to 5% of one while a host stays a quarter below its best speed.
A host that is only starved gives right verdicts, and is not closed. [Its clusters move](stragglers.md).

## What a tester found

A model that wrote none of this read it and tried it, on a machine under a load of 90 to 160.

**Python's modules.** One host of three without `yaml` failed 24 of 30 sound episodes. A recording has the names in each folder that a run listed, but not the one that Python wanted.

| option | why not, or why |
|---|---|
| Close a host whose listing lacks any name that most hosts have | Any unrelated package would close a sound host. Not built. |
| Read `ModuleNotFoundError` in the output | It goes by the outcome, and a skipped test prints nothing. Not built. |
| Ask for the modules that any run has imported from any host | Chosen. Agents report an import as it happens, so the same batch then gave 30 passes, after 3 lost attempts. A healthy farm asks nothing more. |

Until some run has imported the module elsewhere, the sick host's verdicts stand, and get a notice only later. A module that is an empty file is never read, and so is not seen.
Any run that lists the folder is evidence, so a lost failure counts as explained by a pass that lists it too.

**Harmless differences.** A file that a script only tried closed its host for good, and an episode that needed all three hosts then waited without end. Mixed distributions would do the same through the loader's folders.
Comparing hosts only within a distribution was weighed and not built: the odd distribution is the likeliest to lack a program. So the default stays, and `--may-differ` lets the operator declare the rest.

**Also mended:** a file that a host got only after a run had missed it, stored trunks that a slow host had timed, and an agent that gave large results only 5 s of its notice. Each has a file in `bugs/`.

**What held.** Under that load, sound hosts' speeds stayed between 77,000 and 86,000. With a second host that lacked another file, the farm closed only the first, and the other's verdicts had notices.
The outside record now has lacking, slow and stalled hosts, with calls that hang under `strace` in place of a frozen file system.
Not tried: real mixed distributions, and a host that is closed during a restore.

## Twelve hosts again, with failures that no seed repeats

The earlier table had episodes that slept, and failures that came from their seeds, which a second attempt repeats. It had no starved host among twelve, and no figure for a healthy farm. A later tester, also a model, ran those.

Twelve agents had half a core each, on a release build and a machine under a load of 30 to 65. A batch had 1,200 episodes that compute for 0.1 s. Each fails in one run of 20, by the low digits of its clock, and prints what it drew.
In half of them a failure also takes ten times as long. The first host lacked its program or was slow from the start, and the other faults came after 5 s. Each time is one run.

| the first host | the batch took | against the median healthy run | failures, quick and slow, of 600 each | lost attempts | the farm said |
|---|---|---|---|---|---|
| is healthy | 28.3, 29.8 and 29.1 s | | 40 and 31, 37 and 38, 36 and 35 | 0 | |
| lacks `seq` | 31.3 s | 1.08 | 25 and 32 | 2 | `closed`, for `/usr/bin/seq` |
| gets a fifth of its CPU | 30.4 s | 1.04 | 23 and 31 | 0 | `host starved`, in the log |
| gets a twentieth | 30.4 s | 1.04 | 36 and 27 | 0 | `host starved`, in the log |
| is stopped by a signal | 29.5 s | 1.01 | 32 and 31 | 1 | `lost` |
| has a frozen file system | 30.3 s | 1.04 | 30 and 29 | 1 | `lost`, since its agent fell silent too |
| has a full disk | 31.4 s | 1.08 | 37 and 40 | 0 | `closed`, for its disk |
| is five times slower | 36.4 s | 1.04 | 31 and 24 | 0 | `closed`, for its speed |

The last row's host only poses as slow, by the test hook. So that row is of a development build, against a healthy run of 35.1 s.

Every batch had all its verdicts, and each verdict agreed with its run's draw. With a sick host, both kinds failed in 5.1% of 4,200 runs. In twelve healthy batches they failed in 5.1% and 5.4% of 7,200.
No cluster moved, since the episodes were too short. So this says nothing about the rate through moves. [Other runs](whole-farm.md#what-a-tester-found) show that a moved failure is still reported.

**That a healthy farm pays under 2% is not shown.** The same batch ran six times in turns with 0ff946fc, under a load of over 100. That took 27.5 to 38.6 s with a median of 32.2, and this build took 29.0 to 36.5 s with a median of 33.4.
The ratio of 1.04 is well within the noise, and includes all else that has changed. With `--audit 0`, three runs took 29.6 to 34.2 s. By count, audits replayed 13 to 17 of a healthy batch's 1,200 runs, or about 1.2%.
