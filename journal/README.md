# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here are of
their day, and [the performance page](../docs/reference/performance.md) has the current ones.

[`bugs/`](bugs/README.md) has one file for each bug that a tester found.

## Time and warps

- [The baseline](baseline.md)
- [The barrier protocol](barrier-protocol.md): *replaced by [time-model.md](time-model.md)*
- [Who runs next, and for how long](turns.md): *replaced by [time-model.md](time-model.md)*
- [Cluster time that owes nothing to the host](time-model.md): *partly replaced by [short-work.md](short-work.md)*
- [Short work takes time, and seeds vary the order](short-work.md)
- [Endless loops with free computing](free-loops.md)
- [Preempting at a place named by state](places.md): *partly replaced by [large-programs.md](large-programs.md)*
- [What a member gets when its core is overloaded](overload.md)
- [Charging what Linux would have taken](linux-call-costs.md)
- [How a guest reads the clock](reading-the-clock.md)
- [Signals must not move deadlines](signals.md)
- [When the warp log is flushed](warp-log.md)
- [Saying what slack would gain](slack-estimate.md)
- [Splitting short bursts, and ending spins at their stores](splits-and-spins.md)
- [One model for windows and the protocol](one-model.md)
- [Crates along the seams](homes-for-code.md)
- [Lanes only for free computing](lanes-for-free-computing.md)

## Speed on one host

- [The cost of a hand-off](hand-offs.md)
- [Trying to double the speed of an episode](twice-as-fast.md): *its conclusion is overturned by [post.md](post.md)*
- [Packets that go from member to member](post.md)
- [Which core a cluster runs on](cores.md): *partly replaced by [slow-pauses.md](slow-pauses.md)*
- [Several cores for one cluster](lanes.md)
- [Checkpoints of long runs](long-runs.md)
- [A profile-guided kernel, huge pages and one host process](cheaper-turns.md)
- [Long bursts side by side](strides.md)
- [One boot on eight cores](promises-in-bursts.md): *partly replaced by [lanes-in-step.md](lanes-in-step.md)*
- [Lanes that pay for kubeadm](lanes-in-step.md)
- [Two thousand members](two-thousand-members.md)
- [Cores that an episode claims](claimed-cores.md)
- [Slow links within a window](slow-links-in-windows.md)
- [Waiting in line, and a second look at a turn's cost](waiting-in-line.md)
- [What Lockstep costs large programs](large-programs.md)
- [Places as counts of calls, steps from a copy, and huge pages again](counted-places.md)

## Several hosts

- [How agents talk to each other](peer-streams.md)
- [Fewer messages between hosts](rounds-and-errands.md): *partly replaced by [slow-pauses.md](slow-pauses.md)*
- [Why spread clusters paused for long](slow-pauses.md)

## Forks and shared boots

- [Forking a cluster](fork.md)
- [How the disk forks](disk.md): *partly replaced by [disk-layers.md](disk-layers.md)*
- [Sharing the disk with forks and programs](disk-layers.md)
- [One sweep on the whole farm](sharing-trunks.md)
- [Booting once](kept-trunks.md)
- [Sharing a boot without asking](shared-boots.md)
- [Keeping a search's prefixes](trunks-along-recordings.md)

## The guest's kernel

- [How guests are started and confined](sandbox.md)
- [How system calls are caught](catching-calls.md)
- [How the guest kernel waits, execs and forks](guest-kernel.md)
- [Where a new program is loaded](exec.md)
- [Set-id bits for guests, and none on the host](set-id-modes.md)
- [Paths, mounts and overlays](mounts.md)
- [Process ids in namespaces, and who judges them](namespaces.md)
- [Making a control group's limits act](cgroup-limits.md): *partly replaced by [large-programs.md](large-programs.md)*
- [Every option acts, or is refused and counted](options-that-act.md): *partly replaced by [settings-and-memory-figures.md](settings-and-memory-figures.md)*
- [Settings that act, and memory that was only read](settings-and-memory-figures.md)
- [A host's errors never reach a program](host-faults.md)
- [One door for page protections](one-door-for-protections.md)
- [A guard for what is kept of a shared volume](shared-volume-guard.md)

## Disks and networks

- [What a power loss takes](power-loss.md): *replaced by [write-back.md](write-back.md)*
- [One model of a power loss](write-back.md): *corrected by [ext4.md](ext4.md)*
- [The disk, judged by real power cuts](ext4.md)
- [Our own TCP, on smoltcp's wire formats](network-stack.md)
- [When to acknowledge](acknowledgements.md): *replaced by [tcp-segments.md](tcp-segments.md)*
- [Link faults, beside netem](link-faults.md): *partly replaced by [tcp-segments.md](tcp-segments.md)*
- [TCP in segments, at the price of batches](tcp-segments.md)
- [Networks inside a member](pod-networks.md): *partly replaced by [netfilter.md](netfilter.md)*
- [Enforcing NetworkPolicy](network-policies.md)
- [Netfilter](netfilter.md)
- [The kubeadm example](kubeadm.md)
- [A Kubernetes cluster as one table](kubernetes-table.md)
- [What a Kubernetes episode need not do](kubernetes-speed.md)
- [Stages](stages.md)
- [Leaving the cluster of shell scripts](leaving-the-shell-cluster.md)
- [A node as an image](kubernetes-node-image.md)
- [A `kind` and a `docker` inside the test](stand-ins-for-kind.md)
- [A release archive and a container image](archive-and-image.md)
- [A node that shuts down in order](graceful-node-shutdown.md)
- [What the Kubernetes table still lacks](kubernetes-next.md)
- [A team's own suite, with a fork for each test](suites.md)
- [The stock cluster's images come unpacked](unpacked-images.md)
- [Following log files, and signalling processes](following-and-signalling.md)

## Verdicts, replays and searches

- [When a failure ends the episode](verdict-rules.md)
- [Collecting the evidence of a failure](evidence.md)
- [When a killed verdict member fails its episode](killed-verdict-member.md)
- [Where a history is checked](history-checker.md)
- [Histories that prove nothing](histories-that-prove-nothing.md)
- [Joining histories](joining-histories.md)
- [Checking transactions](checking-transactions.md)
- [Serving Antithesis's SDKs](antithesis-sdks.md)
- [Running Compose files](compose.md)
- [Volumes that members share](shared-volumes.md)
- [Coverage guides the search](coverage.md)
- [What a recording holds](recording.md): *partly replaced by [places.md](places.md)*
- [How a search chooses](search.md): *partly replaced by [search-accounts.md](search-accounts.md)*
- [When a clean search may pass](search-accounts.md)
- [Naming a failure by its cause](naming-failures.md)
- [Grouping a night's failures](grouping-failures.md)
- [A page that opens at any size](web-page.md)
- [What a CI job needs of a farm](ci-jobs-on-a-farm.md): an Ingress, an outage of the store, superseded jobs and commands of another version.
- [Shrinking faults that depend on time](shrinking.md)
- [Checking a fix](retry.md)
- [A retry that stops when the evidence is enough](sequential-retries.md)
- [A search that starts from a run's boot](borrowed-boots.md)
- [Stopping a command, and ending a branch early](ending-early.md)
- [Finding the moment at which a failure became likely](why.md)
- [Hunting published faults in real systems](real-hunts.md)
- [Instructions that show the host and do not trap](telltales.md)
- [Replaying on a host that is installed otherwise](stand-ins.md)
- [What `fixed` rests on, and which edits a shrink may make](evidence-for-a-fix.md)
- [A ledger of what a run owes](ledger.md)
- [One life for each member](members-lives.md)
- [`untried` as an outcome, and one conclusion for a batch](one-conclusion.md)
- [The whole plan, and one run of the file](whole-plan.md)
- [A run has a set of failures](sets-of-failures.md)
- [Time from set-up](time-from-set-up.md)
- [What the ledger and the guards cost](cost-of-the-ledger-and-the-guards.md)
- [Do sound systems still pass under the ledger?](sound-systems-under-the-ledger.md)
- [A signal that reaches a checker](signals-to-checkers.md)
- [Crash loops](crash-loops.md)

## The farm

- [How several controllers share one farm](controllers.md): *partly replaced by [forgetful-etcd.md](forgetful-etcd.md)*
- [Passing an episode that waits for room](passing.md)
- [Failures first, and repeating only those](repeating-failures.md)
- [Signals for an autoscaler, and hosts that fall empty](autoscaling.md)
- [What a farm asks of S3](requests-of-s3.md): a verdict's reads, the sweep's memory, deletions and credentials.
- [How much work a host is given](admission.md): *partly replaced by [last-wave.md](last-wave.md)*
- [What clusters share on a host](shortages.md)
- [Whose fault a full disk is](full-disks.md)
- [Three leads about small episodes](leads-about-small-episodes.md)
- [What a leader leaves half done](unfinished-work.md)
- [Keeping ten million verdicts, and never deleting a confirmed one](verdict-storage.md)
- [Moving a gigabyte once](uploads.md)
- [Taking results' bytes off the leader](result-routes.md)
- [What only 60 machines showed](sixty-machines.md)
- [The suite on many machines](many-machines.md)
- [Twenty hosts as one](whole-farm.md)
- [When etcd forgets](forgetful-etcd.md): *replaced by [one-truth.md](one-truth.md)*
- [Telling a new farm from a missing store](farm-identity.md): *extended by [one-truth.md](one-truth.md)*
- [The object store as the only truth](one-truth.md)
- [Checking a farm whose only state is its object store](checking-one-truth.md)
- [An operator's test of the new store, and a second opinion on its tests](testing-one-truth.md)
- [Checking teams and moves, a failure in CI, and second opinions](checking-teams-and-moves.md)
- [Finding the tests that fail by chance](tests-that-fail-by-chance.md)
- [Teams' tokens, and what belongs to a team](teams.md)
- [A plan that is kept up to date step by step](placing-step-by-step.md)
- [A leader's cost for each verdict, and leases of blocks](a-leaders-cost-for-each-verdict.md)
- [Tiny files on one host](tiny-files.md)
- [The farm at full size: S3, open batches, tiny files and faults](the-farm-at-full-size.md)
- [Timing every command and route](timing-every-command.md)
- [Shares by team, and batches that the farm cancels](shares.md)
- [A farm of small hosts](small-hosts.md)
- [Where fifty kubeadm files spend their time](last-wave.md): *partly replaced by [longest-first.md](longest-first.md)*
- [Keeping the cores busy to a suite's end](longest-first.md)
- [Beginning a farm](beginning-a-farm.md)
- [A restore as one fenced operation](fenced-restores.md)
- [Forks and paused trunks claim room as boots do](forks-claim-room.md)
- [Moves that keep their cluster](moves-that-keep-their-cluster.md)
- [Restores against moves](restores-against-moves.md)
- [The farm as an episode](the-farm-as-an-episode.md)
- [One reader for every archive](one-archive-reader.md)
- [What one caller may hold](one-caller-against-all.md)
- [Leads about the store that were run, or left](leads-of-the-store.md)
- [Hosts that live, and are wrong, slow or stuck](sick-hosts.md)
- [Finding a host that computes wrongly](audits.md)
- [A starved host must not hold up a batch](stragglers.md)
- [Stopping nodes in any order](handing-over.md)
- [Knocking at an agent's address](knocking.md): *partly replaced by [patience.md](patience.md)*
- [Waiting for a silent host, and for a leader](patience.md)
- [Stalled callers on every route](stalled-callers-on-every-route.md)

## Interfaces

- [Reading episode files](episode-files.md)
- [Folders and lists of episode files](folders-of-episodes.md)
- [The Python client](python-client.md)
- [When a cluster's failure fails a pytest test](excusing-a-cluster.md)
- [Real pipes for `exec`, and output that outlasts its command](exec-pipes.md)
- [Connections that are kept alive](idle-connections.md)
- [Commands on very large episodes](large-outputs.md)
- [Output after a command's exit](output-after-an-exit.md)
- [Python has one way to run a command](python-commands.md)
- [A long wait asks after its own request](requests-in-hand.md)
- [One table of Compose's keys, checked against Compose](compose-keys.md)
- [Mounts as Docker makes them](compose-mounts.md)
- [Compose declares what it used to guess](compose-declarations.md)

## Checks and old figures

- [What the code assumed, and where it was wrong](assumptions.md)
- [Checking the promises from outside](independent-check.md)
- [Counting wrong verdicts](counting-verdicts.md)
- [Does what users have of 4f9a60a0 still work?](upgrading-from-4f9a60a0.md)
- [An open bug's test must show its bug](honest-reproducers.md)
- [Figures for 3e5d2b2](first-release-figures.md)
- [The same episodes on Linux and in Lockstep](comparison-with-linux.md)
- [Figures for 596ea74](second-release-figures.md)
- [What the fixes after 82a61bc cost](cost-of-the-fixes.md)
- [Measured against Linux: TCP and the Linux Test Project](measured-against-linux.md)
- [Figures for a7cb0ad, against 596ea74](third-release-figures.md)
- [Figures of the builds up to 159198b6](earlier-figures.md)
- [Figures for 27ed8cc3, against 4f9a60a0](fourth-release-figures.md)
- [Which faults are in force](faults-in-force.md)
- [Faults of names, addresses, connections and paths](names-and-paths.md)
- [Faults that orchestrators meet](orchestrators-faults.md)
- [Snapshots: a part and its guests in one file](snapshots.md)
- [Trunks that outlive their agent](stored-trunks.md)
- [Saving a cluster, and moving it to another host](moving-clusters.md)
- [Every step is checked against the host's clock](every-step-is-timed.md)
- [What the fixes after 4f9a60a0 cost](cost-of-the-losses-mended.md)
- [The scheduler's policy is a crate with no I/O](policy-crate.md)
- [A second opinion on the changed tests of faults, assertions and streams](second-opinion-on-faults-and-streams.md)
- [The kernel reads the host's counter where no program can](counter-for-the-kernel.md)
- [What a turn, a call and a packet cost](cost-of-a-turn.md)
- [What memory costs a kubeadm episode, and huge pages for branches](cost-of-memory.md)
- [Fewer switches in a kubeadm branch](fewer-switches.md)
- [What the kernel pays for first touches, and huge pages for it](first-touches.md)
- [Fewer guards, and what else places and limits on memory cost](fewer-guards.md)
- [Trying to break the changes for speed](breaking-the-speed-changes.md)
- [Seals for generated code, and jumps for `rdtsc`](seals.md)
- [What a short process costs](cost-of-a-process.md)
- [The seeds of tests](seeds-of-tests.md)
- [Second readings of changed tests](second-readings.md)
- [Second readings of the tests of restores and of `up`](second-readings-of-restores.md)
- [Second readings of the changed tests of Compose](second-readings-of-compose.md)
- [Second readings of three older changes](second-readings-of-three-older-changes.md)
- [Second readings of the testers' changes](second-readings-of-the-testers.md)
- [Second readings of the tests of silent hosts and of commands' waits](second-readings-of-patience.md)
- [Second readings of the tests of signals, crash loops and pytest](second-readings-of-verdicts.md)
- [Second readings of the tests of `retry`, failures and searches](second-readings-of-retry.md)
- [Second readings of the tests that changed with sick hosts](second-readings-of-sick-hosts.md)
- [Second readings of the tests of suites for kind](second-readings-of-kind.md)
- [Second readings of the tests that changed with audits and handovers](second-readings-of-audits.md)
- [Second readings of the tests of memory](second-readings-of-memory.md)
- [Second readings of the tests of evidence, and of those that moved to the Kubernetes table](second-readings-of-evidence.md)
- [Second readings of the crates' moves and of the last bugs' tests](second-readings-of-moves-and-last-bugs.md)
- [Second readings of the tests of histories](second-readings-of-histories.md)
- [Second readings of the tests of suites](second-readings-of-suites.md)
- [Second readings of the tests of names, connections and paths](second-readings-of-names-and-paths.md)
- [Second readings of the loop's tests, and of three older changes](second-readings-of-the-loop.md)
- [Second readings of the tests of stages](second-readings-of-stages.md)
- [Second readings of the tests of large clusters](second-readings-of-large-clusters.md)
- [Second readings of the tests of aimed faults](second-readings-of-aimed-faults.md)
- [Second readings of the tests of read-only mounts and files' times](second-readings-of-mounts-and-times.md)
- [Second readings of the later testers' changes](second-readings-of-the-later-testers.md)
- [Second readings of the work on speed and on new faults](second-readings-of-speed-and-faults.md)
- [How the outside check knows that a branch is untried](untried-in-the-check.md)
- [Tests on a starved machine](tests-on-a-starved-machine.md)
- [The tests that went with etcd](tests-that-went-with-etcd.md)
- [Whether busy programs replay](busy-replays.md)
- [Charging memory before it is given, and choosing a victim at the limit](charging-memory.md)
- [Faults that choose their targets when they come due](aimed-faults.md)
