# Sharing a boot without asking

**Problem.** Files shared a boot only with the same `fork_at`, which needed a branch. Two times meant two boots, and files with no `fork_at` shared nothing ([kept-trunks.md](kept-trunks.md)).

## Where runs part

An episode's past is its settings, and then a list of boots and faults in time order. The batch sorts its episodes by those, as a dictionary does. Each then has most in common
with the one before it, so one pass finds the whole tree. Only the last option was built (500dd25c).

| option | |
|---|---|
| Turn the files into one episode with branches. | Results would get other names and shapes, and branches cannot differ in their members. |
| The episode with the latest fault leads, and leaves a trunk at each earlier one. | With few cores, up to 49 trunks would wait, each with its own heaps. The cap would drop those that are needed first. |
| The controller pauses, keeps and resumes, as it did at a `fork_at`. | After a takeover, nobody would resume a plain episode. |
| Run the common part during the launch, as a search does. | A failure there would have no record, and the next boot could hide it. |
| **The earliest goes first. Each starts from the last one's trunk, and its agent leaves another for the next.** | A chain has about one trunk at a time, and a launch that finds none boots. But each episode costs two forks, one after another. |

A trunk that no `fork_at` asked for has its batch in its key, and a count of takers, so it goes with the last of them. Running a plain file again therefore boots again.
The limit of 50 is counted for the boot, or a chain of trunks would have none.

## Wrong guesses

**That a copy should take its own seed only when it stops sharing.** That kept one change of seed in each result. But the episode that booted goes on with its seed too, so after its fault it drew the
same random bytes as the copy that had no fault. The first test found that. Now a copy takes its seed as it starts, and a result may list up to 49 such changes.

**That the change could name the new seed.** A retry varies the boot's seed, and would have been put back on the old chance at the first change. So it holds the XOR of the two seeds.

**That a trunk's reported seed is its boot's.** Another host began its replay with that one, differed, and was given up. No verdict was wrong, but the branches stayed on one host.

**That faults are all in the file.** Two equal drivers may each ask for one before the first that is written down. Such a trunk is refused unless the file has a `fork_at`.

## What it gains, and costs

A debug build on five cores of a crowded VM, against `--fresh`.

| batch | `--fresh` | shared |
|---|---|---|
| ten etcd episodes of 540 s, each with a fault at its own time; one run | 48.0 s | 38.1 s, from 1 boot |
| 1,000 episodes of two `sleep`s, each with a fault at its own time; three runs in turn | 7.0, 8.7, 7.6 s | **18.0, 13.2, 16.0 s**, from 36 to 40 boots |

So where a boot costs less than two forks, sharing takes twice as long. A rule that goes by real time makes it a matter of luck which episodes have one past, so [it begins only after 100 trunks](bugs/cheap-trunk-restores-slower-than-it-boots.md).
Twenty boots would have done for the second batch. Its first faults come within 10 ms of the boot, where no trunk is kept, and we take that to be why there were more.

The suite gains little, since each of its drivers differs from its start. Its eight shared boots become four. [By a model](longest-first.md) that is worth 5% for 48 files on 8 cores, and nothing on 32, where cores are idle then anyway.
On a farm with idle hosts each still boots its own, as it did before.

## Which boots start first

A batch starts first the [boots](../docs/how-to/fork.md#shared-boots) that others wait for, then the episodes that share nothing, and among equals those with the most `cpus`. If a boot ends before the others leave it, each of them boots by itself.
Sharing costs two forks for each episode. After 100 trunks in quick succession, a host shares only boots that take longer than their forks.
