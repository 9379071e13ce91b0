# What a recording holds

**Partly replaced:** counter sites, and starting a run again for one, gave way to [places](places.md). Each entry of a trail now has [a notch](bugs/paused-replay-hides-a-late-difference.md). Trying a replay
with other files, and naming them if it differed, gave way to [stand-ins](stand-ins.md).

A sweep found NATS losing acknowledged messages, but its `branch.toml` failed only 17 times in 60. The time model made a run a function of
its episode and of what the kernel measures. This entry is about keeping that, and about checking a replay against it.

## The episode as it ran is flat

A run can descend from a trunk, a branch, a caller's faults and a caller's forks. We weighed a log of those steps inside the recording. Instead the
agent writes one plain episode, with every fault at its actual time and the forks in `as_branch` (4c1b275, 8dccce9). Shrinking then edits an
ordinary episode, and a replay, a search's state and a trunk's replica are all one thing: an episode with `follow`.

- **Order at one instant matters.** A restart just before a fork boots with the trunk's entropy, and one just after with the branch's. So a fork
  point counts the faults at its own time that come first.
- **One message did two jobs.** `Forked` remapped memory and reseeded, at a copy's first turn, ahead of any boot that was still unread. That
  needed the kernel to mix old seeds into new ones. Now `Forked` is invisible and `Branched` is an ordinary timed message, so a real copy and a
  replay with no copy take the same path.
- **A flat episode forgets why its run waited,** for a caller or for a branch that might restart a member. So a replay may not end before its
  recording does, and takes an `incomplete` from it. Every other outcome must come out by itself.

The recording is not in the `Record`, as the controller would have liked. Records travel in every `Hello`, and a recording of RabbitMQ has 160 KB.
It goes out with the part's files, and comes back as an upload, so storing, fetching and retention needed no new code.

## Checking as it goes

Each member has a chain of XXH3 over its output, packets and exits with their times. A checkpoint for each would be 10 MB for etcd's million
packets, so a trail keeps at most 1,024 and halves them when it is full. A difference is then placed within 1/512 of the member's output.
Trails are by member, since members' messages reach an agent in no fixed order. Captures are sorted when collected, for the same reason.

The controller first tried a replay that differed four times, like any lost attempt. A lucky try would have hidden the difference, so it is final.

## The host's own files

| choice | against it |
|---|---|
| The kernel hashes what it reads. | It has no vector instructions and no cache, and each member would hash the same 100 MB. |
| Refuse on any change, folders' lists too. | Every dynamic program reads `/etc/ld.so.cache`, so installing any library would spoil every recording. |
| One fixed time for all files. | Python would compile its whole library at each boot. |
| Record each file's times. | Replays would be exact, but a seed would not name a run on two hosts. |

We built none of those. The kernel names each path at its first use, and a thread of the agent hashes it while the run goes on, with a cache by inode and
change time. Lists of folders and three files in `/etc` only explain a difference. Only `.py` files keep their times, which count as part of their digest.
We had guessed that a folder's list never matters. Two shrunk failures then differed by 1 ns and 2 µs at a Python driver's exit, both recorded
about when a package was installed. One replay named `dist-packages`. The other named nothing, most likely because the folder changed between the guest's
listing and its digest, so a change during a run is now reported. Serving recorded lists to a replay would cure it, and is not built.
Inode numbers were counted out as folders were listed, so an unrelated file shifted them. They are now hashes of paths.

A temporary farm used to read `files` in place. An edit during a long sweep would then have changed later episodes, and left results that could not
replay. It now uploads them as any farm does. Images stay in place, since they are large, and are packed once when results need them.

## The CPU

`cpuid` answers come from a table, so caches, model and topology are the same everywhere. SHA is offered, since leaving it out makes hashing
several times slower than on Linux. AVX-512 is not, since many hosts lack it. `xsave` still writes the host's whole state, so the table gives a size
with room for it. The agent's thread traps `cpuid` too, or the host would write a register at each switch to a guest. Its handler lifts the trap.

## What went wrong

All the examples and five other systems replayed at the first try. The faults were found by the kernel's own C tests, and by small programs written to break it.

| fault | how it showed | fix |
|---|---|---|
| No counter was ever planted in a main executable at boot: the stub's place depends on the heap's, which was set after the code was mapped. | Four C tests stayed unreplayable after starting again. | 935ced6 |
| `for (;;);` has no instruction but a jump. | One C test. | 935ced6 moves direct jumps. |
| A site was known by 32 bytes of memory, which a neighbouring patch could have changed. | Reading the code. | 935ced6 reads the file. |
| A loop that stored to a mapped file was read with `read`, or killed, wherever the host had got to. | 12 of 12 such runs were called replayable, and differed. | b51c150 finishes those bursts first. |
| A fault at the end of a charged burst paid the charge first only if the turn ended there. | 4 of 10,080 mixed runs differed, all of them C tests that fault on purpose. The two that we read each lacked exactly one logged charge. | 64da89e always pays first. One of those tests went from 11 differences in 1,200 runs to none. |
| A link that a fault had mended still drew a jitter of zero for each packet that came through the agent, and most go by the post. So a later loss on it hit other packets. | The first bulk replay of the hunts: 33 of 100 runs of `etcd-locks`. The mix had never mended a link, so 10,292 runs had missed it. | A plain link draws nothing. |
| A replay pays for a burst before it runs it, so the core of a stuck process would have shown its last call. | Reading the code. | b51c150 catches the burst up. |

A loop of only short instructions that also computes, such as `++*p` at `-O1`, still gets no counter. A breakpoint would slow it a thousandfold, and a
jump over several instructions could cover another jump's target.

## Remembering counter sites

Sites are kept for each command with its files, and not for each binary. One in CPython's loop would otherwise slow every Python episode and shift its
clock. Free and charged runs keep theirs apart, so that a site learned under load never changes what a seed names.

A run stops at its first new site and starts again. For Kubernetes on a loaded machine that added 1.6 to 6.6 s to runs of 9 to 11 s, and a temporary
farm paid it every time. So temporary farms keep sites in the user's cache (94b24df). A branch that learns a site keeps its verdict and is not replayable:
its siblings share its boot, and replicas of its trunk follow a recording without the site.

## Core files

A core is made in one go into the kernel's outbox, with no yield, so it cannot change the run. A stream with credit would have needed a paused cluster
to run. The price is a second copy of the process's memory while it drains. Untouched memory is left out by splitting segments, not by holes, which the
results' tar archive would have filled: a process with 256 MB mapped gives a core of 475 KB.

## Replays of the four slowest examples

`benches/replay.py` ran them on 5742118 for 100 minutes, with six workers at the lowest priority, on a machine whose load was 50 to 125 on 32 cores.

| example | runs | not replayable | differed | did not pass |
|---|---|---|---|---|
| `hunts/statefulset` | 50 | 0 | 0 | 17 |
| `hunts/kubelet` | 37 | 0 | 0 | 23 |
| `kubernetes/control-planes` | 18 | 0 | 0 | 2 |
| `profile` | 12 | 0 | 0 | 0 |

Another 80 minutes, on f5121df6 with seven workers and a like load, added these.

| example | runs | not replayable | differed | did not pass |
|---|---|---|---|---|
| `hunts/statefulset` | 33 | 0 | 0 | 12 |
| `hunts/kubelet` | 22 | 0 | 0 | 16 |
| `kubernetes/control-planes` | 12 | 0 | 0 | 0 |
| `profile` | 9 | 0 | 0 | 0 |

Together that is still short of the 100 runs of each that were wanted. The hunts draw faults, and are meant to fail at times. The benchmark keeps no report of a run that replays,
so why two of `control-planes` did not pass is not known.
