# Collecting the evidence of a failure

**Problem.** A wrong image and a crashing operator both gave `test exited with 1: context deadline exceeded`, with no pod's log. Twelve of 15 operators' suites collect logs on failure.
Looking afterwards took a farm, a replay of 61 s and a recipe that the manual lacked, and the verdict could power the cluster off in the middle of it.
Ten lines of each summary named gaps of the guest kernel that every passing boot has too.

## Where the commands run

Only the last option was built.

| option | |
|---|---|
| In the run itself, after the test. | The verdict would wait for it, and could be changed by it. A time-out has no "after". |
| In a replay that the client starts. | It needs no change to agents, but costs the whole run again, gives a farm's page nothing, and fails for runs that cannot be replayed. |
| In a fork that the controller orders. | It would serve spread clusters too. But the verdict would have to wait through leases, changes of leader and moves, which is where most of the farm's bugs have been. |
| **In a fork that the part makes for itself, as it ends.** | The farm sees only a part that takes longer to end. It cannot serve a spread cluster, whose parts would have to agree on the copy. A replay on one host does that. |

On four crowded cores with a debug build, a kept cluster of two nodes whose test is `true` took 2.7 to 2.9 s, and with `false` 5.3 to 6.9 s, in three runs each. That difference is the evidence.

The source is wound down first and the copy runs afterwards. So the recording is sealed before any command starts, and the copy's pages are no longer shared when it writes to them.

A channel from outside holds the clock, so a `sleep 30` in a command would have taken 30 s. Here the agent is the caller and nobody can see a warp, so these channels hold nothing.

A member that is off is booted without its command, as a Compose service is before its start. Booting it whole would let a database's recovery rewrite what one wants to see.
Those members go second, since a node that comes back changes what the API says.

A search fails in hundreds of branches and shrinks each finding through dozens more, and nobody knows which run is the last until it is over. So its parts collect nothing, and the client replays each finding once.

## What is said

Each node could have printed its own diagnosis, and the agent would then know nothing of Kubernetes. But fifty replicas on five nodes would be named five times, and a pod's object is on one member while its log is on another.
So the agent reads the whole folder, as it already reads test runners' reports, and the clues travel in the record. The summary, JUnit, the page and Python then need no reader of their own.

Logs come from the disks even while the API is up. That is one path for both cases, and it does not need the kubelet to answer.

A webhook is named by the API server's counter of rejections. A request of the test's own makes no event, so events alone would miss the usual case.

**Wrong guess: that a crash loop is a container which waits in `CrashLoopBackOff`.** In all the first runs on 1.34 the container was `terminated` at the verdict, with two restarts. So the rule goes by the last exit and the count.

**Wrong guess: that all control planes give the same objects.** The first by name was read. In a run where that one was frozen, it was thawed for its command after the others had asked,
and by its account a sound node was not ready. Now each notes the revision that it saw, and the earliest counts.

## Whether `failures` should tell these apart

It does not. The planted faults all still have one cause there.

- A clue is true but need not be the cause. Suites make pods that crash or cannot pull on purpose, and a drawn fault leaves others unready at the verdict. One bug would split by the luck of the moment, and show as `new` again and again.
- A search's branches and spread clusters have no clues, so the same failure would have two fingerprints.

The summary shows the details of the first failure with each new set of clues, for up to ten. That costs only lines if it tells too many apart.

## The gaps that every boot has

| rule | why not |
|---|---|
| By the names of processes. | A user's pod may run `mount`, `iptables` or its own `etcd`. |
| All that the node's own programs meet. | runc or `mount` may meet a new gap for a user's pod, which is just what one wants to see. |
| What was met before the test began. | A boot that fails has not shown that those are harmless. |
| Filter in the summary. | A member keeps its last 64 missing files, and the node's own programs can crowd a user's out. |
| **A list, which only the cluster's own programs carry.** | It must be kept up. If it falls behind, a line of noise comes back, and a test fails. |

With it, seven failing branches named no gap but the two that a planted pod looked for. One of those, `/proc/scsi`, is on the list.

## `lockstep kubectl`

It needed no new route. A replay may go its own way from any time, as a search's runs do, and its episode may differ from there. So the command replays an episode with no verdict member, no limit and no later fault.
On four crowded cores the first question about 70 s took 31 s, the next 2.9 s, and one about 86 s then 6.8 s.

## What a tester found

The tester was a model that wrote none of this.

- [A failure could be lost, run again and pass](bugs/failure-lost-while-its-evidence-is-collected.md), with a drain's deadline, SIGTERM or a dead agent.
  Reporting the part as `Uploading` would have kept the drain away with no new field. But the leader takes such a part to have no guests, so a cancel would not have reached it, and a dead host would still have hidden the failure.
- [Evidence could fill the disk that its verdict needed](bugs/evidence-fills-the-disk-that-its-verdict-needs.md).
- [One clue was wrong, and one was missing](bugs/clue-goes-by-the-exit-code-alone.md).

These held:

| tried | seen |
|---|---|
| a sweep of 40 failing branches, with and without `on_failure` | the same 40 digests, evidence from all three members in each, and 40 replays |
| `each = true` with a pass, a skip and a failure | evidence for the failure alone, with the test's folder and toolchain |
| a failure in the second step of an install, from the boot and from a kept stage | the crashing pod was named in both branches |
| a cluster that a drain had moved | one attempt, with its evidence from the new host |
| a host that runs out of memory during two collections | both ended with a notice, and both verdicts stood |
| `status` of a cluster from `start`, during 20 s of collection | it waited, and then gave the failure |
| a command that spins, past `real_limit` | stopped after 45 s with a notice, and the verdict stood |
| a command that leaves links, a pipe, names with a newline or no UTF-8, 210 nested folders or a daemon | only plain files arrived, all within the folder |
| a crash, a broken assertion and a spoilt line in the fork; 300 processes; a command past its member's memory | the verdict stood, and the commands ran on |
| markup, escapes and NUL in a pod's or a command's lines | escaped in the summary, and the JUnit file parsed |
| a log of 33 MB that the kubelet rotated | its last 11 MB, under the line that says that its start is left out |
| an `APIService` that is down | the other kinds were still listed |
| a Secret that a pod takes by `envFrom` | its value is in no file of the evidence |
| a suite that deletes its namespace and then fails | no clue and no log, as the manual says. `lockstep kubectl --at` gave the log |

If a suite fails and has printed nothing, its cause is Lockstep's own line `event: {"antithesis_setup": ...}`. That is noise, and no wrong verdict.
