# What `fixed` rests on, and which edits a shrink may make

## The problem

Testers, which were models, got `fixed` for a broken program in six ways of plain use, and two shrunk failures that a correct program has too. Each time
the code had guessed a moment, a member or a failure, and stated the result as a fact.

## Retries

| option | outcome |
|---|---|
| Mend each guess: see every line near a cue, check a peer's role, keep one time | Done, and not enough. The nearest line may be a heartbeat, and a program need not print its role |
| Run the unmoved plan on both sides, and count either failure | Rejected on paper. If only the unmoved plan fails the old programs, a bug that comes a second later looks fixed |
| Give each seed one other plan in turn | Rejected on paper. A bug that shows in 20% of runs would be missed by seven runs one time in five, far above the stated luck |
| The old rate from one aim; every other plan as a veto, with every seed | Chosen. A veto can only withhold `fixed`, so Fisher's figure stays an upper bound |

Plans that agree to within 1 ms share their runs, so a trial is a tree. There are at most nine plans.

To see all lines near a moment, a run must be told what to look for, so an episode has `cues`. Noting the nearest lines of every shape was passed over, since it grows with the
number of shapes. Marking where lines had been left out would only have said "cannot tell" for every fault after a heartbeat.

A wrong guess: one plan that keeps the old members seemed enough. `planted::no_change_that_keeps_a_bug_is_taken_for_a_fix` then gave `fixed`, with a luck of 8e-18, for a primary that
does not say its role and works 35 s later: the last line was a heartbeat, and the landmark went to a replica. Now each landmark is also tried on the old members. That test has 60 changed programs, and none is called fixed. Its twin confirms 12 true fixes of 12.

A run that fails in another way may have stopped before the test in question. Assuming that runners go on would be wrong under `-x`. So it counts only if that failure has been seen in one run with ours.

On real systems, with four cores of a busy machine and one try each:

| failure | released build | this design, in a debug build |
|---|---|---|
| `examples/leases/unfenced.toml` against `leases.toml`, 30 runs | 21 to 0, `fixed`, 20 s | the same, 50 s |
| etcd 3.4.16 against 3.4.23, 20 runs | not run | 5 to 0, `no_verdict`, 25 s |

The second was a sound fix. Its slow flush had been shrunk to 133 ms, and met no flush in 2 old runs and 5 new ones. So runs that only missed a fault are now left out, if the old programs miss it too. It then gave `fixed`, with 6 to 0 in 56 runs.
No kubeadm episode was retried.

**What is left:** a true fix that moves a landmark more than 5 s past the last fault gets `no_verdict`, unless the file has a sweep that reaches there.

## Shifts

A bug that moved while no line moved with it was still called fixed.

| option | outcome |
|---|---|
| Aim by flushes or packets as by lines | Not built. It finds only bugs that have such a mark |
| Shift the faults only as far as a sweep allows | Rejected on paper. A file with no sweep allows 5 s, and the case in hand had moved by 40 |
| Shift them all over the run, and count any failure | Rejected on paper. A restart during a driver's last check fails a correct program |
| The same, but count only this failure, and only if the old programs do not have it with that plan | Chosen, and then [kept out of the last quarter](bugs/retry-fails-a-true-fix-that-takes-longer.md) and [made to doubt](bugs/retry-says-fixed-of-half-a-fix-within-the-searchs-window.md) |

Each time halves one of the longest gaps left, so a retry that goes on gets finer. The control is one run, so a correct program that fails in the same words
at an unfair time, and only now and then, can get `still_fails`. Its folder then shows that run.

The leases' true fix still gives `fixed`, with 26 to 0. It took 168 s on three crowded cores in a debug build, against the 50 s above, which was not measured again.

## Bursts

Even times miss a bug that is open for less than the gap between them. But a silent bug still opens with some work, and each record has [a timeline](../docs/internals/results.md#timelines) of when its members ran.

| option | outcome |
|---|---|
| More even times | `--runs 500` found a bug that is open for 0.2 s of 150, in one run of the 500 |
| Aim at each flush | Not built. A record has only their count, and many bugs need none |
| Read the timeline of a run that has the faults | Rejected on paper. A restart may end the work that was to come |
| Four trials each make a run without the faults, and move them to the middle and the end of two of the busiest buckets of the first fault's members | Chosen. With `--runs 4` it found that bug at 7 of 7 times, and the code before it at none |

These shifts are judged as any other. Without a `fork_at`, the first 32nd of the faults' time is left out, since a boot is busier than all else.
It costs at most 20 runs, and the old programs' control of any that fails. A bug that is open for half a bucket, which is a 1,024th to a 2,048th of the run, is met if its work is among the eight busiest.

## Margins

A driver may count on quiet during its set-up and its last check, and few files say so. Leaving those times out gave `fixed` for a bug that had moved there.

| option | outcome |
|---|---|
| Count a failure there if the old programs pass | [Failed a true fix that takes longer](bugs/retry-fails-a-true-fix-that-takes-longer.md) |
| Give `no_verdict` for any such failure | Rejected on paper. No driver whose last check fails in the bug's words could get `fixed` |
| Excuse it only if no fault nearer to that end is survived | Chosen. A check reaches to the run's end, and a bug's time closes again |

A driver that idles after such a check gets `no_verdict`, until its sweep says when faults may come.

## Edits

The old rule kept a shared `heal` only for timeouts. Pairing each fault with one undoing cannot say that one `heal` ends two, so `edits.rs` asks what ends each fault, and gives one that stays its own undoing at that time.
Refusing tries by their notices was passed over: `why` has no tries to refuse, and only one harshness has a notice.

`twins::a_correct_twin_passes_every_plan_that_a_shrink_tries` found a case that nobody had listed, at its 13th seed: dropping a `TERM` turns the `relaunch` after it into a crash.

Forbidding every gap to shrink was rejected: a fault that only delays the others could then never go. Later faults still follow their lines.

**Cost:** a shrink may keep a fault that the bug does not need, such as a `shutdown` before a needed `restart`.

## Every plan of a retry

The plans that were taken from the new file have since been replaced by [the whole plan, and one run of the file](whole-plan.md).

Each fault comes as long after a line as it did in the failure, if there was one in the 5 s before it. For that a run is made fault by fault: it runs with the faults so far, finds the next one's line,
and is replayed up to there. A failure of such a run counts only if it came before that next fault was due, going by its distance from the one before. Members of one table change places if their lines show that they have changed roles. Where faults hit several members of a zone, only whole zones with like members do, or members of one. If the line never comes, an earlier one
serves, or else the fault keeps its distance from the one before; the output says how many found theirs. Faults and undoings that had one time keep one time. One run has the failure's seed, and the others new ones.

The old programs' rate comes from that aim alone. With each seed the new programs also get these plans, as far as they differ, and fail if any fails:

- the faults at their old times, on their old members;
- each fault by up to three *landmarks*: earlier lines that are much rarer than all that followed them, such as `snapshot starting` before a few heartbeats;
- each aim with no change of places.

Then the faults are shifted together to times that are spread evenly from `fork_at` to the run's end, and the later ones are delayed alone. They are lengthened too, together and alone, up to the sweep's `lasting` and with other sizes. Written ones are also run as the file has them, with the branch of that name, or else each that has them all, and with all that were drawn. Beside drawn faults, the file's own do not move, and are tried both as the failure had them and as they are written.
Only the failure in question counts in such a run. It gives `still_fails` if a search could have drawn that plan, or the old programs pass it, and else `no_verdict`.
A failure in the last quarter is put down to a last check, and without a `fork_at` an earlier one of both programs to a set-up, unless the new ones survive the faults nearer to that end. If a sweep has `faults` or `gap`, the last quarter is tried only as far as it reaches. Times count from each run's own set-up if the file's do.

No aimed fault is undone more than 5 s later than the failure's last, unless the file's sweep reaches further, since a driver may count on quiet then. A line that has moved beyond that gives `no_verdict`.
A run that fails only in other ways counts as evidence of a fix if it met all its faults, and each of those failures has come in one run with the one in question.
Any other such run may hide it. So the test is made again with those counted as failures on both sides, and the higher luck is stated. That second figure is taken eight times if the retry has gone on past its least runs.

## The edits of a shrink

A correct program may fail a harsher plan too. So in a shrink, and in the forks of `why`:

| edit | rule |
|---|---|
| dropping a fault that ended another, as one `heal` ends two partitions | the other is undone at that time |
| dropping a `shutdown` or a `TERM` | the kills and restarts that found it stopped go too |
| shortening a `shutdown` | its `restart` becomes a `reboot`, which waits until the member is off |
| moving faults | none lasts longer, none come to overlap, and no graceful stop gets less time. They come nearer to the end of another fault only by following their lines |
