# Stages

**Problem.** A Kubernetes episode boots for about 30 s of real time, and then installs for 10 to 20 s more. Only the boot was kept, and only for an episode with no faults, branches or sweeps.
A kept trunk needed a cluster time, while faults count from the end of the install, which comes when it comes.

## What a step is

A stage must hold nothing of what follows it, or an edit would find it stale. A guest's files and variables are fixed when it is launched, so the test needs a guest that is launched after the last stage.

| way | why not |
|---|---|
| A member for each step, which starts when the one before has ended | Every kernel knows all members' names, and the switch and the recording are sized by their count. So adding a step would cost a boot, and episodes with different installs would share none. |
| A fixed number of such members | Each costs a guest and a pair of empty output files, and there is a most. |
| One guest with all steps' files, wiped between steps | A copy of a stage needs other files, and so a new guest, while a replay would go on with the old one. The two would have to be alike to the last inode number. |
| One member, whose guest is replaced after each step | Chosen (831bc8a2). |

Only the last was built. The others fell in reading.

The first plan was to launch the next guest as a step ends, and to replace it in a copy, as a late member is. But a launch declares the assertions that it finds in the guest's files, so an old test's would have
stayed in the stage. Now the finished machine stands idle for 20 ms, and the stage is kept halfway. A run that boots, a copy and a replay then all launch the next guest by the same code, and a copy replaces nothing.

A kernel's log of measurements counts from its own start. A member's recording now has several such logs, parted by a marker, so the format did not change.

The boot's stage is still at a fixed time, where the registry starts. Ending it at an event would save about 30 s of calm cluster time in each boot, but needs a second member that starts at that event.

## Whose chance

A copy of a trunk takes its own seed at once, by a fork that its replay redoes. An episode that counts from set-up cannot name a time before that, and other hosts that follow its trunk have only the episode to go by.
So a run from a stage takes its own seed as set-up is complete. That also keeps one run's seed out of the stages that it leaves. `lockstep-node` waits 5 ms there, since a Go program seeds itself as it starts.

A sweep of 40 branches would have used a boot up in one run, by the rule that a boot serves 50. A stage counts episodes, and not branches. Sweeps still have a trunk for each 50 branches, with stages of its own.

## Searches and retries

A search's jobs follow its earlier runs, with the seed and date of their plans. A run from a stage has those of the boot, so its plan takes both from its record. Later jobs start from the kept stage too, if the recording begins as that ran.

**A retry does not use stages,** though that was the aim. It says `fixed` if the old programs fail often and the new ones never, in independent runs. From stages, all old runs would share one install and all new runs another.
If a failure needs the primary on the node that is killed, and the new install happened to put it elsewhere, any change would pass as a fix. Sharing only the boot does not help for certain, since the scheduler's generator is seeded by then.
That was seen in reading, and not in a run. A retry of 30 pairs therefore costs 60 boots.

## What was checked

The machine had 32 cores and a load of 90 to 140, and these runs had four of them.

| check | result |
|---|---|
| The sample operator with two workers, and an install of a chart, a kustomization and two commands | 47 s from cold, with a release build of 831bc8a2. Its five stages take 75 to 186 MB each |
| The same after an edit of the test, on one core, five times | The stage is restored 2.7 to 3.1 s after the command begins, and the command ends after 4.5 to 4.9 s |
| After an edit of the third step's file, and of the chart | 15 s and 25 s |
| One worker, and a test that a power loss fails, once each with a debug build | `search` finds and shrinks it in 59 s, from the stage that a `run` had left. `shrink` takes 102 s, and a `retry` of three pairs 273 s. The finding replays exactly |
| Each of three nodes loses power at each of the 30 seconds after an install that pulled an image to it (`checks/power_loss/run.sh`) | 90 of 90 recover, in 10 minutes from one boot. Their result folders take 1.2 GB together, since they share their uploads as hard links |

The check of power losses failed at its first try, by its own fault. Debian's static `busybox wget -T` crashes, on Linux too.

## What is left

- Each node that pulls an image still keeps its own copy. Giving nodes the unpacked image as `files` would make an edit of it cost a boot, so they need files that come after their boot.
- A result has `kubectl` and `helm` both in the nodes' image and as files, which is 130 MB of 370.
- A temporary farm unpacks the nodes' image only once if its folder is on the file system of the user's cache, and otherwise at each run.

## What a tester found

No edit gave a stale cluster. Four other things were wrong, and are mended:

- [A stage past the limit served](bugs/a-stage-past-the-limit.md), and that run's replay hung.
- [Another member's `setup_complete`](bugs/set-up-was-complete-before-the-install.md) began the faults during the install.
- [A trunk kept an earlier test's declared assertions](bugs/a-kept-trunk-had-an-old-tests-assertions.md).
- [Steps lacked what links lead to](bugs/install-steps-lacked-what-links-lead-to.md).

The keys were broken on purpose in three ways. With no variables or no files of steps in them, both seeded tests fail. With no other members, the end-to-end one does, and so does the table in `stages.rs`.

These held, once each:

| trial | result |
|---|---|
| A caller's `exec`, a restart of a node, and a restart or wipe of a step's machine, all before the last stage | The next `run` has no trace of any |
| `save`, `fork` and `drain` while a step runs, and a drain between two steps | Each goes on and passes |
| A step that asks for faults | Its stage serves, and replays |
| `up` is killed while a step runs, and started again on its data | All 12 branches pass at their second attempt, and the next run starts from the stages |
| A step that is cut off by the limit | With a longer limit it runs again |
| A system file that only a finished step had read is made, edited at the same size, given a neighbour, or removed | That step runs again, from the boot's stage |
| A cache that 59f76a03 and this build use in turn | Each takes only its own trunks |
| Kubernetes with four steps on a farm of three agents | 37 s from cold. An edit behind a link took effect in 2.8 s, and one of `pass_env` and a chart in 4.4 s. That run replays exactly with an empty cache |

Teams' keys, images under one tag, built images, toolchains, a kind file's mounts and the rule on certificates were only read. A URL is fetched once, as the manual says, so its stages do not notice a change on its server.
