# The journal

The journal says why Lockstep is built as it is. Each design note has a problem, the options that were tried with their
numbers, the choice, and the wrong guesses. [The internals](../docs/internals/architecture.md) describe the code as it is
today, and [the performance page](../docs/reference/performance.md) has the current figures.

- Start with [the reading list](#reading-list).
- To learn about one part, see [the design notes by topic](#design-notes-by-topic).
- To find a bug, see [the index of bugs](bugs/README.md), which gives each an area and a severity.
- Last come [measurements](#measurements-and-checks), [second readings of tests](#second-readings-of-changed-tests) and
  [superseded designs](#superseded-designs).

## Reading list

Before you change anything, read [the causes that kept coming back](recurring-causes.md). The notes below then explain most
of the design. They are best read in order.

**How a cluster runs**

1. [How the guest kernel waits, execs and forks](guest-kernel.md). All of the guest kernel's state is in one shared mapping at a fixed address, so no subsystem needs code for forking.
2. [How guests are started and confined](sandbox.md). Guests are unprivileged processes under seccomp. A cluster and its forks have their own user and PID namespaces.
3. [How system calls are caught](catching-calls.md). A system call is caught by a signal, and a busy call site is then patched to jump into the guest kernel.
4. [Cluster time that owes nothing to the host](time-model.md). Each member has its own clock, which advances by the CPU time that the member uses and never by the host's clock.
5. [Short work takes time, and seeds vary the order](short-work.md). Even short work takes cluster time, and the seed varies the order of threads and packets, so that races show as they do on Linux.
6. [Preempting at a place named by state](places.md). A thread is preempted at a *place*: a digest of its registers and written memory, which a replay can find again without performance counters.

**Forks and replays**

7. [Forking a cluster](fork.md). A fork is an order that every host of the cluster obeys at the same cluster time, and it makes all copies or none.
8. [Sharing the disk with forks and programs](disk-layers.md). A fork seals the disk's top layer and shares it. The source and each copy write to new layers.
9. [What a recording holds](recording.md). A recording is one plain episode with every fault at its actual time, plus what the guest kernel measured.
10. [Snapshots: a part and its guests in one file](snapshots.md). A snapshot is made from a fork of each guest, and stores each page once.

**What a verdict means**

11. [A ledger of what a run owes](ledger.md). A pass needs evidence that every fault took effect and every check ran. A run without that evidence is `incomplete`.
12. [A signal that reaches a checker](signals-to-checkers.md). A signal that reaches a test rules out a pass, unless the fault is declared `expected`. The kernel used to guess.
13. [Charging memory before it is given, and choosing a victim at the limit](charging-memory.md). Memory that can outlive a process is charged before it is given, and the victim is chosen by the sizes at the limit.
14. [How a search chooses](search.md). A search treats each new kind of log line as a feedback signal, and forks branches with a fault just after that line.
15. [The whole plan, and one run of the file](whole-plan.md). `fixed` also needs the failed branch's whole plan of faults to pass, and one run of the new file not to fail that way.

**Kubernetes and test suites**

16. [A Kubernetes cluster as one table](kubernetes-table.md). A Kubernetes cluster is one table in the episode file, which expands to ordinary members.
17. [Stages](stages.md). The cluster is cached after its boot and after each install step, as Docker caches layers.
18. [A team's own suite, with a fork for each test](suites.md). A user's own suite runs inside the cluster, with a branch for each test. A test passes only if its runner says so.

**The farm**

19. [The object store as the only truth](one-truth.md). The object store is the farm's only state: a log of Lockstep's own, with no etcd.
20. [Saving a cluster, and moving it to another host](moving-clusters.md). A move stops both copies of a cluster, and the cluster's record in the store decides which one goes on.
21. [Restores against moves](restores-against-moves.md). After a restore, a cluster whose move is in doubt is reported as failed. It is never rolled back.
22. [Waiting for a silent host, and for a leader](patience.md). A live cluster fails only on proof that its host is dead, or after a time that the user sets.
23. [Hosts that live, and are wrong, slow or stuck](sick-hosts.md). A host that lacks a file, is far too slow or has a stalled disk is closed. A run's outcome never counts as evidence.

**How it is checked**

24. [Checking the promises from outside](independent-check.md). `checks/` is written from the manual alone. It records what clients see while nodes fail, and judges that record.

### Words that the notes use

The notes keep the words of their day, which the manual has since replaced. [The glossary](../docs/reference/glossary.md) has
the rest.

| in the journal | in the manual |
|---|---|
| trunk; kept trunk | base run; cached base run |
| shelf | local cache |
| part | shard: the members of a cluster that run on one host |
| caller; a caller's cluster | client; live cluster |
| a cut; silent | network partition; unreachable |
| ledger; owed; met | pass conditions; required; satisfied |
| drawn; chance | random; randomness |
| undoing; standing fault | recovery action; active fault |
| sign | feedback signal |
| note; gone back | marker file; rolled back |
| stock clock | real time |
| sound; mend | correct; fix |

## Design notes by topic

A note that is marked *partly superseded* still explains its part, but a later note changed some of its rules.

### Time and warps

- [Cluster time that owes nothing to the host](time-model.md). Each member has its own clock, which advances by the CPU time that the member uses and never by the host's clock. *Partly superseded by [short-work](short-work.md) and [places](places.md).*
- [Short work takes time, and seeds vary the order](short-work.md). Even short work takes cluster time, and the seed varies the order of threads and packets, so that races show as they do on Linux. *Partly superseded by [every-step-is-timed](every-step-is-timed.md).*
- [Every step is checked against the host's clock](every-step-is-timed.md). Every system call and clock reading checks how much real time has passed, because any sampling rule misses a rare long job. *Partly superseded by [counter-for-the-kernel](counter-for-the-kernel.md).*
- [The kernel reads the host's counter where no program can](counter-for-the-kernel.md). The guest kernel uses `rdtsc` for that check, once it has proved that the program's own code cannot.
- [Seals for generated code, and jumps for `rdtsc`](seals.md). Generated code with no `rdtsc` in it is write-protected, so that programs with a JIT compiler get the same speed-up.
- [Charging what Linux would have taken](linux-call-costs.md). A system call is charged what it would take on Linux, and not what it takes in the guest kernel.
- [Preempting at a place named by state](places.md). A thread is preempted at a *place*: a digest of its registers and written memory, which a replay can find again without performance counters. *Partly superseded by [large-programs](large-programs.md), [counted-places](counted-places.md) and [fewer-guards](fewer-guards.md).*
- [Places as counts of calls](counted-places.md). In large programs, a place is a count of function calls, which is cheaper than a digest.
- [Splitting short bursts, and ending spins at their stores](splits-and-spins.md). Some short bursts of work are split so that brief races show, and a spin-wait ends at the store that it waits for.
- [Endless loops with free computing](free-loops.md). With free computing, an endless loop is charged a fixed amount, and Go's random generator is held at a value from the seed.
- [Signals must not move deadlines](signals.md). A wait ends only if a signal handler will run or the thread will die, so signals do not move deadlines. *Partly superseded by [a bug's fix](bugs/stopped-thread-stays-in-its-call.md).*
- [The scheduler's policy is a crate with no I/O](policy-crate.md). The scheduler's budgets and run queue are a crate with no I/O, so they can be tested without a guest.
- [When the warp log is flushed](warp-log.md). A warp is stored in a mapped page, and flushed only before output, a status or a verdict leaves the host.
- [Saying what slack would gain](slack-estimate.md). `explain` estimates the gain of `--slack` from each timer's wake-ups and the mean cost of a warp.
- [One model for windows and the protocol](one-model.md). One model check runs the real code of both the windows and the protocol between hosts.

### Speed on one host

- [Which core a cluster runs on](cores.md). A cluster keeps to one core, which it claims by a socket name, and it moves if that core is crowded. *Partly superseded by [slow-pauses](slow-pauses.md).*
- [Packets that go from member to member](post.md). Packets go straight from member to member through shared memory, without waking the agent.
- [Slow links within a window](slow-links-in-windows.md). Packets on slow links take that path too, and each pair of zones has its own lookahead.
- [Waiting in line, and a second look at a turn's cost](waiting-in-line.md). A member that is next but one yields instead of sleeping, which makes a switch between members one host call.
- [A profile-guided kernel, huge pages and one host process](cheaper-turns.md). The guest kernel is built with profile-guided optimization. Huge pages for programs and one host process for a cluster were built and dropped.
- [What Lockstep costs large programs](large-programs.md). A count of a process's memory is reused until its page faults could have changed it by a thirty-second.
- [Fewer guards, and what else places and limits on memory cost](fewer-guards.md). Most places write-protect few pages, because a fault on such a page costs five times as much as hashing it.
- [What the kernel pays for first touches](first-touches.md). The guest kernel's own memory is in huge pages, since most of its time went to TLB misses after a switch.
- [Several cores for one cluster](lanes.md). Members that compute at the same time can run on several cores, called lanes, with the same result as on one. *Partly superseded by [lanes-for-free-computing](lanes-for-free-computing.md).*
- [Long bursts side by side](strides.md). In lanes, long bursts are charged on a grid of 1 ms, so that members that make no calls can overlap.
- [Lanes that pay for kubeadm](lanes-in-step.md). A member that holds up another lane reports its progress every quarter of a lookahead. *Partly superseded by [lanes-for-free-computing](lanes-for-free-computing.md).*
- [Lanes only for free computing](lanes-for-free-computing.md). Only clusters with free computing borrow idle cores, because a charged cluster's verdict could depend on them. *Partly superseded by [claimed-cores](claimed-cores.md).*
- [Cores that an episode claims](claimed-cores.md). An episode asks for several cores with `cores = N` and keeps them, so its verdict does not depend on its neighbours.
- [Two thousand members](two-thousand-members.md). Structures whose cost grew with the square of the number of members became trees and tables of classes.

### Clusters that span hosts

- [How agents talk to each other](peer-streams.md). Each cluster has its own stream between each pair of hosts, which the cluster's own thread polls.
- [Fewer messages between hosts](rounds-and-errands.md). While several hosts are busy, each sends its vote to all the others, and each decides the next warp by itself. *Partly superseded by [slow-pauses](slow-pauses.md).*
- [Why spread clusters paused for long](slow-pauses.md). A stop is one such round, and the right to warp moves on without waiting, so a pause seldom waits for two messages.

### The guest kernel

- [How guests are started and confined](sandbox.md). Guests are unprivileged processes under seccomp. A cluster and its forks have their own user and PID namespaces.
- [How system calls are caught](catching-calls.md). A system call is caught by a signal, and a busy call site is then patched to jump into the guest kernel.
- [How the guest kernel waits, execs and forks](guest-kernel.md). All of the guest kernel's state is in one shared mapping at a fixed address, so no subsystem needs code for forking.
- [Where a new program is loaded](exec.md). `execve` reuses its host process if no other thread shares it, and takes a blank one otherwise.
- [A host's errors never reach a program](host-faults.md). An error of the host is never passed to a program. It fails the cluster, and the episode runs again.
- [Every option acts, or is refused and counted](options-that-act.md). Every option of a call takes effect, or may do nothing on Linux too, or is refused and counted in the report. *Partly superseded by [settings-and-memory-figures](settings-and-memory-figures.md).*
- [Settings that act, and memory that was only read](settings-and-memory-figures.md). A setting in `/proc/sys` takes effect, or accepts only the value that it has.
- [Paths, mounts and overlays](mounts.md). Stored files know nothing of mounts. A path is a mount and a directory entry, which lookups make.
- [Process ids in namespaces, and who judges them](namespaces.md). The kernel keeps one number for each process, and system calls translate it for PID namespaces.
- [Set-id bits for guests, and none on the host](set-id-modes.md). The host's copies of files have no set-id bits. The true mode is in an extended attribute.
- [Making a control group's limits act](cgroup-limits.md). A control group's memory limit is checked at every system call, with no measuring while the limit is out of reach. *Partly superseded by [large-programs](large-programs.md) and [charging-memory](charging-memory.md).*
- [Charging memory before it is given, and choosing a victim at the limit](charging-memory.md). Memory that can outlive a process is charged before it is given, and the victim is chosen by the sizes at the limit.
- [One door for page protections](one-door-for-protections.md). One module makes every change of page protections, and a lint forbids the host call elsewhere.

### Guests' disks and networks

- [How the disk forks](disk.md). A guest's disk is in memory, and its files are ordinary kernel objects, so a fork can copy open and mapped files. *Partly superseded by [disk-layers](disk-layers.md).*
- [Sharing the disk with forks and programs](disk-layers.md). A fork seals the disk's top layer and shares it. The source and each copy write to new layers.
- [One model of a power loss](write-back.md). A power loss keeps what ext4 with its default settings could keep, and nothing stricter or kinder. *Partly superseded by [ext4](ext4.md).*
- [Every way to the disk meets the same faults](disk-ways.md). Copies, mappings, overlays and faults of paths follow the rules of a plain `write` and `fsync`, and the model's upkeep is charged to no program.
- [The disk, judged by real power cuts](ext4.md). That model is checked against real power cuts of ext4 under QEMU, and corrected by them.
- [Our own TCP, on smoltcp's wire formats](network-stack.md). Guests have their own TCP with Linux's timers, and use only smoltcp's packet formats. *Partly superseded by [tcp-segments](tcp-segments.md).*
- [TCP in segments, at the price of batches](tcp-segments.md). TCP has Linux's segments, congestion window and delayed ACKs, and sends segments in batches to stay cheap.
- [Link faults, beside netem](link-faults.md). Each faulty link has its own seeded generator, so a packet's fate does not depend on where members run. *Partly superseded by [tcp-segments](tcp-segments.md).*
- [Networks inside a member](pod-networks.md). Each network namespace has its own stack. Links carry IP packets, with no Ethernet frames or ARP. *Partly superseded by [netfilter](netfilter.md).*
- [Netfilter](netfilter.md). Guests implement nf_tables, so the real kube-proxy and `iptables` run unchanged.

### Forks, snapshots and replays

- [Forking a cluster](fork.md). A fork is an order that every host of the cluster obeys at the same cluster time, and it makes all copies or none.
- [One sweep on the whole farm](sharing-trunks.md). A sweep uses many hosts by booting several base runs, or by replaying one base run on other hosts.
- [Booting once](kept-trunks.md). Agents cache paused base runs. The controller has only hints about them, so a wrong hint costs just a boot.
- [Sharing a boot without asking](shared-boots.md). A batch finds the episodes that begin alike, and starts each from a copy of the previous one's base run.
- [Snapshots: a part and its guests in one file](snapshots.md). A snapshot is made from a fork of each guest, and stores each page once.
- [Trunks that outlive their agent](stored-trunks.md). Base runs are stored as snapshots, and one catalog counts the branches that each has served.
- [Keeping a search's prefixes](trunks-along-recordings.md). Searches and shrinks start from cached copies along a recording, instead of replaying from the boot.
- [A search that starts from a run's boot](borrowed-boots.md). A search starts from the base run that `run` has cached, and takes that run's seed and date.
- [Checkpoints of long runs](long-runs.md). A long run stores checkpoints under its cluster's id, for replays and for its next attempt.
- [What a recording holds](recording.md). A recording is one plain episode with every fault at its actual time, plus what the guest kernel measured. *Partly superseded by [places](places.md) and [stand-ins](stand-ins.md).*
- [Replaying on a host that is installed otherwise](stand-ins.md). A recording carries the host's small system files, so that it replays on a host that is installed differently.
- [Instructions that show the host and do not trap](telltales.md). Instructions that reveal the host without trapping are found and marked when their code is mapped.

### Faults and verdicts

- [When a failure ends the episode](verdict-rules.md). An episode ends at its first failure, and no later restart undoes that failure.
- [A ledger of what a run owes](ledger.md). A pass needs evidence that every fault took effect and every check ran. A run without that evidence is `incomplete`. *Partly superseded by [compose-declarations](compose-declarations.md) and [crash-loops](crash-loops.md).*
- [One life for each member](members-lives.md). One state machine holds whether each member is up, and who stopped it.
- [`untried` as an outcome, and one conclusion for a batch](one-conclusion.md). A branch whose random fault had no effect has its own outcome, `untried`, and one function decides a batch's result.
- [Crash loops](crash-loops.md). A run ends at its verdict, and cannot pass if a service is in a crash loop then. It used to run on to find out.
- [A signal that reaches a checker](signals-to-checkers.md). A signal that reaches a test rules out a pass, unless the fault is declared `expected`. The kernel used to guess.
- [When a killed verdict member fails its episode](killed-verdict-member.md). A killed verdict member does not fail its episode while the cluster is paused, so that a script can restart it.
- [Time from set-up](time-from-set-up.md). Times that count from the end of set-up have their own type, so they cannot be compared with cluster times by mistake.
- [Which faults are in force](faults-in-force.md). Faults are added and removed one by one, so that ending one fault does not end another.
- [Following log files, and signalling processes](following-and-signalling.md). Log files are followed by a hook on writes, and a `signal` fault hits single processes.
- [Faults that orchestrators meet](orchestrators-faults.md). Lockstep has the faults that users of Jepsen and Chaos Mesh expect: wiped and damaged disks, dates that go back, and graceful stops.
- [Faults of names, addresses, connections and paths](names-and-paths.md). A DNS fault acts as the answer reaches the socket that asked, which covers every name server.
- [Faults that have an id](fault-identity.md). An end names its fault, aiming is a field beside the action, and a fault begins when it has hit.
- [Faults that choose their targets when they come due](aimed-faults.md). A fault can choose its target when it is due. It then becomes ordinary faults, with the ordinary evidence.
- [Collecting the evidence of a failure](evidence.md). Commands that collect logs after a failure run in a fork, so they change neither the verdict nor the replay.

### Assertions and histories

- [Serving Antithesis's SDKs](antithesis-sdks.md). Guests get a `libvoidstar.so` of Lockstep's own, through which the SDKs report assertions and get random numbers.
- [Where a history is checked](history-checker.md). Histories are checked in the agent, with a bound on steps and not on time, so every host gives the same verdict.
- [Histories that prove nothing](histories-that-prove-nothing.md). A history with no completed operation is `incomplete`, and a driver declares which errors mean that nothing happened. *Partly superseded by [joining-histories](joining-histories.md).*
- [One proof for all histories](one-proof-for-histories.md). One gate makes every pass, and each model is held against a search of all orders.
- [Joining histories](joining-histories.md). Each operation is written as it happens and stamped with cluster time, so several members' histories can be joined.
- [Checking transactions](checking-transactions.md). The checker of isolation levels is Lockstep's own, and its verdict needs only a graph's components.

### Searches, failures and checking a fix

- [How a search chooses](search.md). A search treats each new kind of log line as a feedback signal, and forks branches with a fault just after that line. *Partly superseded by [search-accounts](search-accounts.md) and [trunks-along-recordings](trunks-along-recordings.md).*
- [Coverage guides the search](coverage.md). Instrumented programs report edges through shared memory, and new edges are feedback signals too.
- [When a clean search may pass](search-accounts.md). A search accounts for every branch that it started, and exits with 3 if any has no verdict.
- [Shrinking faults that depend on time](shrinking.md). When a shrink drops a fault, the later faults move with the log lines that they followed.
- [Naming a failure by its cause](naming-failures.md). A failure is named by its test, message and place, and not by the last line of output.
- [A run has a set of failures](sets-of-failures.md). A run has a set of failures, so that one failure cannot hide another.
- [Grouping a night's failures](grouping-failures.md). Each failing verdict carries its causes, and a batch's groups are summed from those on request. *Partly superseded by [a bug's fix](bugs/other-assert-of-an-edited-driver-is-not-new.md).*
- [Finding the moment at which a failure became likely](why.md). `why` forks a failed run at earlier times, both with and without its later faults, and finds where the failure rate jumps.
- [Stopping a command, and ending a branch early](ending-early.md). A command that is stopped prints what it has learned, and a sweep can signal its driver once the faults are over.
- [Checking a fix](retry.md). `retry` aims each fault at the log line that it followed in the failure, and compares the old programs with the new. *Partly superseded by [evidence-for-a-fix](evidence-for-a-fix.md) and [sequential-retries](sequential-retries.md).*
- [What `fixed` rests on, and which edits a shrink may make](evidence-for-a-fix.md). `retry` also tries other times, targets and lengths for the faults, and a failure under any of them vetoes `fixed`. *Partly superseded by [whole-plan](whole-plan.md).*
- [The whole plan, and one run of the file](whole-plan.md). `fixed` also needs the failed branch's whole plan of faults to pass, and one run of the new file not to fail that way.
- [A retry that stops when the evidence is enough](sequential-retries.md). `retry` leaves out only the runs that cannot change its answer. Stopping earlier would have passed half a fix.
- [Keeping what the user wrote](written-faults-stay.md). A search and a retry keep the file's faults, and a retry runs both sides at the new date.

### Compose

- [Running Compose files](compose.md). A Compose file runs as it is. All members boot at once, and each service's command waits for its dependencies.
- [One table of Compose's keys, checked against Compose](compose-keys.md). One table gives each key's long form and merge rule, and random projects are compared with Compose's own answer.
- [Mounts as Docker makes them](compose-mounts.md). Volumes are filled and mounted in Docker's order, with Docker's owners and options.
- [Volumes that members share](shared-volumes.md). Each member has a whole copy of a shared volume, and one lease orders all access to it.
- [A guard for what is kept of a shared volume](shared-volume-guard.md). A descriptor gives its file only through a guard that takes that lease, so no system call can forget it.
- [Compose declares what it used to guess](compose-declarations.md). The user declares which service is the test and which shared mounts do not matter. Lockstep used to guess both.

### Kubernetes and test suites

- [The test's project and toolchain](tests-project.md). The test gets the files that git lists, and each name and link leads where it does in the shell.
- [The boundary of the user's machine](users-machine.md). Only the user's episode file can name their files or run a command, and Lockstep's own folders are never sent.
- [A Kubernetes cluster as one table](kubernetes-table.md). A Kubernetes cluster is one table in the episode file, which expands to ordinary members.
- [A node returns to what the cluster asks of it](nodes.md). A node outlasts faults of its disk, and a fault for a pod asks the pod's node.
- [A node as an image](kubernetes-node-image.md). A node is an image that is built by unpacking packages, with no root and no install on the hosts.
- [The stock cluster's images come unpacked](unpacked-images.md). The cluster's own images come unpacked, so that no node imports them at its boot. *Partly superseded by [kubernetes-node-image](kubernetes-node-image.md).*
- [Leaving the cluster of shell scripts](leaving-the-shell-cluster.md). The table gained late nodes, upgrades and a pytest fixture, and then replaced the example's shell scripts.
- [Stages](stages.md). The cluster is cached after its boot and after each install step, as Docker caches layers.
- [Enforcing NetworkPolicy](network-policies.md). Each node translates network policies into nftables rules.
- [A node that shuts down in order](graceful-node-shutdown.md). A supervisor can ask to be the only process that gets `TERM`, so that the kubelet stops its pods in order.
- [A team's own suite, with a fork for each test](suites.md). A user's own suite runs inside the cluster, with a branch for each test. A test passes only if its runner says so.
- [Tests are listed and counted as their runners do](tests-by-their-runners.md). A skip is an outcome of its own, every fork of pytest collects the whole suite, and a parameter is known by its value.
- [Other tools' input means what it means to them](other-tools-input.md). Every refusal of a stand-in fails the episode unless it is listed as harmless, and Compose's ports and files follow Compose.
- [A `kind` and a `docker` inside the test](stand-ins-for-kind.md). The test gets a `kind` and a `docker` of Lockstep's own, and images are built on the user's machine before the run.
- [What the Kubernetes table still lacks](kubernetes-next.md). This is no decision, but a list of what the table still lacks.

### The farm's state

- [How several controllers share one farm](controllers.md). One controller leads and keeps all state in memory. The others pass requests on to it. *Partly superseded by [one-truth](one-truth.md).*
- [The object store as the only truth](one-truth.md). The object store is the farm's only state: a log of Lockstep's own, with no etcd.
- [Keeping ten million verdicts, and never deleting a confirmed one](verdict-storage.md). Verdicts are committed one by one, and packed into objects of a thousand afterwards. *Partly superseded by [one-truth](one-truth.md).*
- [What a leader leaves half done](unfinished-work.md). A stored key names a cluster for as long as it has results, so a new leader can finish what the last one began.
- [Telling a new farm from a missing store](farm-identity.md). A farm has a random id, which its nodes remember outside the store, so a missing store is noticed. *Partly superseded by [beginning-a-farm](beginning-a-farm.md).*
- [Beginning a farm](beginning-a-farm.md). A farm is created only with `--new-farm` and today's date, because nothing in an empty store says that it is new.
- [A restore as one fenced operation](fenced-restores.md). A restore begins with a claim in the log that halts the farm, so it can stall or be repeated without losing work.
- [Restores against moves](restores-against-moves.md). After a restore, a cluster whose move is in doubt is reported as failed. It is never rolled back.
- [Taking results' bytes off the leader](result-routes.md). Results go to the object store by signed URLs or through a follower, and not through the leader.
- [What a farm asks of S3](requests-of-s3.md). The leader keeps what it has read for a verdict, so collecting a small result takes one request to S3.
- [Moving a gigabyte once](uploads.md). Large uploads are cached on the client and known again by their inodes, and hosts fetch them from each other.
- [One reader for every archive](one-archive-reader.md). One bounded reader unpacks every archive, and never writes through a link.

### Hosts that fail or leave

- [A failure is written once](failures-stand.md). The leader hears of a failure before anything is collected, and no later attempt or mishap replaces it.
- [Which runs a sick host makes void](void-runs.md). A run is void for its own miss, and closing a host for a file only keeps new work away.
- [Waiting for a silent host, and for a leader](patience.md). A live cluster fails only on proof that its host is dead, or after a time that the user sets.
- [Knocking at an agent's address](knocking.md). The leader asks at an agent's own address whether the agent is alive. *Partly superseded by [patience](patience.md).*
- [Hosts that live, and are wrong, slow or stuck](sick-hosts.md). A host that lacks a file, is far too slow or has a stalled disk is closed. A run's outcome never counts as evidence.
- [Finding a host that computes wrongly](audits.md). A sample of runs is replayed on other hosts, to find a host that computes wrongly.
- [A starved host must not hold up a batch](stragglers.md). An episode on a host that is starved of CPU is moved. A second attempt would bias the failure rate.
- [Saving a cluster, and moving it to another host](moving-clusters.md). A move stops both copies of a cluster, and the cluster's record in the store decides which one goes on. *Partly superseded by [stragglers](stragglers.md) and [restores-against-moves](restores-against-moves.md).*
- [Moves that keep their cluster](moves-that-keep-their-cluster.md). Each stay of a cluster on a host has its own folder, so what one try leaves behind cannot harm the next.
- [Stopping nodes in any order](handing-over.md). A leader that is told to stop writes a last log entry, so that another can take over at once.
- [A long wait asks after its own request](requests-in-hand.md). A client that waits for long asks whether the farm still has its request, and so notices a stalled leader.

### The queue and resources

- [Room that is granted is set aside](reserving-room.md). A check for memory returns a grant, and unpacking stops short of a full disk.
- [How much work a host is given](admission.md). A host is given work by the measured share of a core that each cluster uses, and not by a count. *Partly superseded by [small-hosts](small-hosts.md) and [last-wave](last-wave.md).*
- [A farm of small hosts](small-hosts.md). A batch's episode is tried on one host first, and is spread only after it has run out of memory there.
- [What clusters share on a host](shortages.md). A shortage halves a host's work, and counts against an episode only if the episode was alone.
- [Whose fault a full disk is](full-disks.md). A full disk is the episode's fault only if the episode had nine tenths of the most room that the agent has seen.
- [A plan that is kept up to date step by step](placing-step-by-step.md). The leader updates its plan only for what has changed, and a host's lease runs only while the leader could hear it.
- [A leader's cost for each verdict, and leases of blocks](a-leaders-cost-for-each-verdict.md). A small result travels on the agent's link and is stored as one object. Leasing blocks of episodes was built and dropped.
- [Shares by team, and batches that the farm cancels](shares.md). The next slot goes to the team with the fewest clusters for its weight. Nothing is preempted. *Partly superseded by [forks-claim-room](forks-claim-room.md).*
- [Forks and paused trunks claim room as boots do](forks-claim-room.md). Forks wait for room as boots do, and a paused base run gives way to a team or batch with a better claim.
- [Passing an episode that waits for room](passing.md). Other batches may pass a large episode while older clusters are in its way anyhow.
- [Where fifty kubeadm files spend their time](last-wave.md). A batch's last episodes start early and take turns, so that no core is idle at the end. *Partly superseded by [longest-first](longest-first.md) and [whole-farm](whole-farm.md).*
- [Keeping the cores busy to a suite's end](longest-first.md). Episodes that look longest start first, and those with the least work left are the ones that are paused.
- [Twenty hosts as one](whole-farm.md). A farm boots each kind of cluster only as often as it must, and moves a batch's last episodes to idle hosts.
- [Signals for an autoscaler, and hosts that fall empty](autoscaling.md). A metric gives the cores that the queue wants, and ephemeral hosts are filled last so that they can leave.
- [Teams' tokens, and what belongs to a team](teams.md). A team's token holds the farm's public key and a secret. It grants named rights, and cannot pose as a node.
- [What one caller may hold](one-caller-against-all.md). No slow client can hold a thread, or an unbounded share of descriptors or memory.

### Commands, clients and packaging

- [Reading episode files](episode-files.md). Episode files and the API share one set of rules, which is written against the resolved episode.
- [Folders and lists of episode files](folders-of-episodes.md). In a folder, `run` skips only TOML files that are clearly not episodes, and names them.
- [Failures first, and repeating only those](repeating-failures.md). Episodes that failed last time start first, and `--only-failed` never counts as a pass of the whole suite.
- [What a CI job needs of a farm](ci-jobs-on-a-farm.md). Commands can pass an Ingress, wait out an outage of the store, and exit with 4 when superseded.
- [Real pipes for `exec`, and output that outlasts its command](exec-pipes.md). A command of `exec` has real pipes, and its output is never cut short without a message. *Partly superseded by [output-after-an-exit](output-after-an-exit.md).*
- [Output after a command's exit](output-after-an-exit.md). `exec` waits for a command's children unless they show signs of a daemon, and fails if it must cut their output.
- [Connections that are kept alive](idle-connections.md). An idle forwarded connection does not hold back the client's own order to advance time.
- [A page that opens at any size](web-page.md). The web page is HTML from the controller, and a session is an encrypted cookie.
- [The Python client](python-client.md). A test gets a paused cluster, and time passes only when the test asks.
- [Python has one way to run a command](python-commands.md). Python runs `lockstep` through one function, which goes by the exit code and ends the command with its caller.
- [When a cluster's failure fails a pytest test](excusing-a-cluster.md). pytest judges every cluster that a test makes, unless the test calls `may_fail()` or `remove()`.
- [A release archive and a container image](archive-and-image.md). A release is an archive and a container image, and the image is built with no Docker.

### Code and testing

- [Causes that kept coming back](recurring-causes.md). Eleven kinds of mistake, and the rule or test that guards against each.
- [Crates along the seams](homes-for-code.md). An episode's rules, the object store, the API's client and two smaller parts have their own crates.
- [What the code assumed, and where it was wrong](assumptions.md). The code was read again from outside, against Linux and the ABI, and suspicions became test programs.
- [Checking the promises from outside](independent-check.md). `checks/` is written from the manual alone. It records what clients see while nodes fail, and judges that record.
- [What is promised, and what checks it](promises-and-checks.md). Each promise of the brief and the manual is listed with its rule or test, and the record gained the new features.
- [Checking a farm whose only state is its object store](checking-one-truth.md). That check breaks the object store too, with a model of S3 and with injected errors.
- [How the outside check knows that a branch is untried](untried-in-the-check.md). That check works out by itself whether each random fault took effect, and does not accept either outcome.
- [The farm as an episode](the-farm-as-an-episode.md). The unmodified controllers run as members of an episode, so that Lockstep can search its own farm.
- [An open bug's test must show its bug](honest-reproducers.md). An open bug's script must show its bug, unless it says that it needs luck.
- [The seeds of tests](seeds-of-tests.md). Tests have fixed seeds, so that a failure belongs to the change that is being tested.

## Measurements and checks

These notes record runs and trials, and decide little. Their figures are of their day.

### Figures of releases

- [The baseline](baseline.md). The first build that ran etcd on four agents.
- [Figures for 3e5d2b2](first-release-figures.md). With a comparison against the Shadow simulator.
- [Figures for 596ea74](second-release-figures.md). Against 3e5d2b2.
- [Figures for a7cb0ad, against 596ea74](third-release-figures.md)
- [Figures of earlier builds](earlier-figures.md). The former performance page, with the machines and episodes that other notes refer to.
- [Figures for 27ed8cc3, against 4f9a60a0](fourth-release-figures.md)
- [What the fixes after 82a61bc cost](cost-of-the-fixes.md)
- [What the fixes after 4f9a60a0 cost](cost-of-the-losses-mended.md)
- [What the ledger and the guards cost](cost-of-the-ledger-and-the-guards.md). The fixes after 9b1f49ad.
- [Figures for a29df731 and 0c2c8003, against 0ff946fc](fifth-release-figures.md). The suite, single episodes, forks and commands, and sixteen agents against one.

### Where the time goes

- [Trying to double the speed of an episode](twice-as-fast.md). The goal was missed, since the cost is the number of switches between members. *Partly superseded by [post](post.md).*
- [One boot on eight cores](promises-in-bursts.md). Eight cores gained almost nothing for a kubeadm boot. *Partly superseded by [lanes-in-step](lanes-in-step.md).*
- [What a turn, a call and a packet cost](cost-of-a-turn.md). Profiles and small gains on one core.
- [What a short process costs](cost-of-a-process.md). `fork` and `exec` in a shell's loop.
- [What memory costs a kubeadm episode](cost-of-memory.md). Little was gained, and huge pages for programs lost again.
- [Fewer switches in a kubeadm branch](fewer-switches.md). A quarter fewer switches on the host.
- [What a Kubernetes episode need not do](kubernetes-speed.md). Nearly all of a Kubernetes episode's time is Kubernetes' own.
- [Tiny files on one host](tiny-files.md). What limits the rate of trivial episodes.
- [Three leads about small episodes](leads-about-small-episodes.md). Three reports about size and speed, and what came of each.
- [Commands on very large episodes](large-outputs.md). A million warps, 1 GB of output and 40,000 results.
- [Timing every command and route](timing-every-command.md)

### Farms at scale

- [What only 60 machines showed](sixty-machines.md). Two bugs that need machines that stall.
- [The suite on many machines](many-machines.md). Twenty hosts did not give twenty times one host's rate.
- [The suite at full size](full-size.md). On 1,920 cores, 5,760 cold kubeadm episodes took 563 s against a limit of 357, and where the rest went.
- [The farm at full size: S3, open batches, tiny files and faults](the-farm-at-full-size.md). With 1,000 mock hosts.
- [Stalled callers on every route](stalled-callers-on-every-route.md). 2,000 stalled clients of one team.
- [Leads about the store that were run, or left](leads-of-the-store.md)

### Checks of correctness

- [What testers found beside the fixes of losses, false passes and leaks](testing-the-first-fixes.md). Three testers found 29 bugs in 38a5cfa4, and others then found regressions in the fixes.
- [The same episodes on Linux and in Lockstep](comparison-with-linux.md). Where verdicts differed, and where they agreed.
- [Guests' TCP and calls, measured against Linux](measured-against-linux.md). TCP transfers and the Linux Test Project.
- [Counting wrong verdicts](counting-verdicts.md). Hundreds of thousands of episodes with known answers.
- [Do sound systems still pass under the ledger?](sound-systems-under-the-ledger.md) The stricter pass conditions changed no example's verdict.
- [Hunting published faults in real systems](real-hunts.md). What it cost to find each, and what failed.
- [Whether busy programs replay](busy-replays.md). Generated programs with random loops and timers.
- [Trying to break the changes for speed](breaking-the-speed-changes.md)
- [An operator's test of the new store, and a second opinion on its tests](testing-one-truth.md)
- [Checking teams and moves, a failure in CI, and second opinions](checking-teams-and-moves.md)
- [A newcomer follows the manual](newcomer-trials.md). Where two models that had only the manual stumbled, and each rewrite.
- [Does what users have of 0ff946fc still work?](upgrading-from-0ff946fc.md)
- [Does what users have of 4f9a60a0 still work?](upgrading-from-4f9a60a0.md)
- [Finding the tests that fail by chance](tests-that-fail-by-chance.md). Loops on crowded cores, and the failures that remain unexplained.
- [Keeping CI under 30 minutes](ci-stages.md). The builds run beside the installation, and the Python suites beside the Rust tests.
- [Tests on a starved machine](tests-on-a-starved-machine.md). Why ten tests failed on a VM that lost most of its CPU time.
- [The tests that went with etcd](tests-that-went-with-etcd.md). Which newer test covers each rule.

## Second readings of changed tests

When a change edits an existing test, a model that did not write the change rules on whether the test is still as strict.

- [A second opinion on the changed tests of faults, assertions and streams](second-opinion-on-faults-and-streams.md)
- [Second readings of changed tests](second-readings.md)
- [Second readings of the tests of aimed faults](second-readings-of-aimed-faults.md)
- [Second readings of the tests that changed with audits and handovers](second-readings-of-audits.md)
- [Second readings of the changed tests of Compose](second-readings-of-compose.md)
- [Second readings of the tests of evidence, and of those that moved to the Kubernetes table](second-readings-of-evidence.md)
- [Second readings of the tests of histories](second-readings-of-histories.md)
- [Second readings of the tests of suites for kind](second-readings-of-kind.md)
- [Second readings of the tests of large clusters](second-readings-of-large-clusters.md)
- [Second readings of the tests of memory](second-readings-of-memory.md)
- [Second readings of the tests of read-only mounts and files' times](second-readings-of-mounts-and-times.md)
- [Second readings of the crates' moves and of the last bugs' tests](second-readings-of-moves-and-last-bugs.md)
- [Second readings of the tests of names, connections and paths](second-readings-of-names-and-paths.md)
- [Second readings of the tests of silent hosts and of commands' waits](second-readings-of-patience.md)
- [Second readings of the tests of restores and of `up`](second-readings-of-restores.md)
- [Second readings of the tests of `retry`, failures and searches](second-readings-of-retry.md)
- [Second readings of the tests that changed with sick hosts](second-readings-of-sick-hosts.md)
- [Second readings of the work on speed and on new faults](second-readings-of-speed-and-faults.md)
- [Second readings of the tests of stages](second-readings-of-stages.md)
- [Second readings of the tests of suites](second-readings-of-suites.md)
- [Second readings of the tests that changed with the families of bugs](second-readings-of-the-families.md)
- [Second readings of the last fixes and of the rewording](second-readings-of-the-last-fixes.md)
- [Second readings of the later testers' changes](second-readings-of-the-later-testers.md)
- [Second readings of the loop's tests, and of three older changes](second-readings-of-the-loop.md)
- [Second readings of the testers' changes](second-readings-of-the-testers.md)
- [Second readings of three older changes](second-readings-of-three-older-changes.md)
- [Second readings of the tests of signals, crash loops and pytest](second-readings-of-verdicts.md)

## Superseded designs

The code no longer works this way. These notes still hold the options that were tried, and their figures.

- [The barrier protocol](barrier-protocol.md). Hosts kept standing votes and passed a token, on a clock that followed the host's. *Superseded by [time-model](time-model.md) and [rounds-and-errands](rounds-and-errands.md).*
- [Who runs next, and for how long](turns.md). A computing member could take the clock only a little past another member's timer. *Superseded by [time-model](time-model.md).*
- [What a member gets when its core is overloaded](overload.md). Under that rule, an overloaded member got bursts of 500 µs with the clock held. *Superseded by [time-model](time-model.md).*
- [The cost of a hand-off](hand-offs.md). An idle guest woke the next member itself. That relay grew into the window. *Superseded by [time-model](time-model.md).*
- [How a guest reads the clock](reading-the-clock.md). Guests read the host's clock, by an untrapped `rdtsc` where that was safe. Its section on timer slack still holds. *Superseded by [time-model](time-model.md) and [counter-for-the-kernel](counter-for-the-kernel.md).*
- [What a power loss takes](power-loss.md). A power loss was modelled as stricter than any real disk. *Superseded by [write-back](write-back.md).*
- [When to acknowledge](acknowledgements.md). An ACK that could wake no program waited at its receiver. *Superseded by [tcp-segments](tcp-segments.md).*
- [When etcd forgets](forgetful-etcd.md). Every commit went to a log in the object store before it went to etcd. *Superseded by [one-truth](one-truth.md).*
- [The kubeadm example](kubeadm.md). Kubernetes was an example made of shell scripts that ran kubeadm. *Superseded by [kubernetes-table](kubernetes-table.md) and [leaving-the-shell-cluster](leaving-the-shell-cluster.md).*
