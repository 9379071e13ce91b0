# Bugs

Each bug has a file that says who found it, how it showed, its cause, its fix and the attempts that failed. The testers
were models. [Open bugs](#open-bugs) come first, and the rest are grouped by area. Each table has its worst bugs first.

If you use Lockstep, read [the known issues](../../docs/reference/known-issues.md) instead. If you are going to change it,
start with [the causes that kept coming back](../recurring-causes.md). Many of these bugs were found and fixed between two
releases, and never reached a user. [The changelog](../../CHANGELOG.md) lists the fixes that matter to users.

## The labels

Areas and severities are model-labelled, from each bug's title and the beginning of its file. A bug with several effects
has the severity of the worst one. A severity says what went wrong, and not how likely that was.

| severity | meaning |
|---|---|
| loss | Something was destroyed that Lockstep should have kept: confirmed work, results, output, a live cluster or a user's file. A breach of security counts too. |
| false pass | A run, a test or a check passed, or could pass, when it should not have. |
| wrong answer | A false failure, a missing verdict, a replay that differed, or any other wrong result. That includes a guest that behaved unlike Linux, or took a different time on its own clock. |
| hang | Something never ended, or a farm stopped serving some of its work. |
| slow | Real time, memory or another resource was wasted. |
| lesser | A misleading message, a leftover, or another flaw that changed no important result. |

A state of `narrowed` means that the fix left some cases, which the bug's file describes.

| area | section | what it covers |
|---|---|---|
| verdicts | [Verdicts and faults](#verdicts-and-faults) | pass conditions, crash loops, and what faults do |
| assertions | [Assertions and histories](#assertions-and-histories) | the SDKs, test templates and the history checker |
| searches | [Searches and retries](#searches-and-retries) | `search`, `shrink`, `retry`, `why`, and what a sweep covers |
| causes | [Causes and JUnit](#causes-and-junit) | reading test runners' output, and grouping failures |
| replays | [Forks and replays](#forks-and-replays) | also snapshots and cached base runs |
| time | [Time and scheduling](#time-and-scheduling) | guests' clocks, timers, warps and CPUs |
| memory | [Guests' memory](#guests-memory) | mappings, limits and kills for lack of memory |
| disks | [Guests' disks](#guests-disks) | flushes, power losses and disk faults |
| network | [Guests' networks](#guests-networks) | TCP, other sockets and netfilter |
| kernel | [The rest of the guest kernel](#the-rest-of-the-guest-kernel) | processes, signals, files and `/proc` |
| compose | [Compose](#compose) | Compose files, services and volumes |
| kubernetes | [Kubernetes and test suites](#kubernetes-and-test-suites) | the `[kubernetes]` and `[test]` tables, and the stand-ins for kind |
| images | [Images and uploads](#images-and-uploads) | also their caches |
| streams | [Commands on live clusters](#commands-on-live-clusters) | `exec`, `forward`, `hold`, `logs`, `cp` and `fault` |
| results | [Results and other commands](#results-and-other-commands) | folders of results, the command line, the API and the web page |
| python | [Python and pytest](#python-and-pytest) | the client and its plugin |
| store | [The object store](#the-object-store) | also backups, restores and upgrades |
| leaders | [Leaders and partitions](#leaders-and-partitions) | changes of leader, unreachable hosts and late requests |
| moves | [Moves and drains](#moves-and-drains) | also stopping agents, and saving clusters |
| queue | [The queue and resources](#the-queue-and-resources) | placement, and shortages of memory or disk |
| hosts | [Unfit hosts](#unfit-hosts) | hosts that lack something, are slow or are misconfigured |
| security | [Teams and security](#teams-and-security) | tokens, isolation, and limits on one client |
| tests | [The project's own tests](#the-projects-own-tests) | checks, benchmarks and examples |

To record a bug, add its file and a row in the right table. When you fix an open bug, move its row to its area.

## Open bugs

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [make-does-not-see-a-folders-time](make-does-not-see-a-folders-time.md) | `make` in a member does not see a folder's time | images | false pass | open |
| [retry-says-fixed-of-a-bug-that-moves-silently](retry-says-fixed-of-a-bug-that-moves-silently.md) | `retry` says `fixed` of a bug that moves while no line does | searches | false pass | open |
| [short-job-after-a-sleep-reads-short](short-job-after-a-sleep-reads-short.md) | A short job after a sleep reads short (open) | time | false pass | open |
| [short-race-never-shows](short-race-never-shows.md) | A short race never showed (narrowed) | time | false pass | open |
| [short-task-beats-its-time-out](short-task-beats-its-time-out.md) | A task of a few milliseconds can beat a shorter time-out (narrowed) | time | false pass | open |
| [work-under-one-lock-runs-side-by-side](work-under-one-lock-runs-side-by-side.md) | Work under one lock ran side by side (narrowed) | time | false pass | open |
| [fault-after-a-workloads-last-read-passes-unread](fault-after-a-workloads-last-read-passes-unread.md) | A fault after a workload's final reads is not checked | assertions | false pass | open |
| [stores-just-after-a-large-write-are-never-lost](stores-just-after-a-large-write-are-never-lost.md) | Stores to a mapped file just after a large write are never lost | disks | false pass | open |
| [new-data-after-a-large-removal-saves-unflushed-renames](new-data-after-a-large-removal-saves-unflushed-renames.md) | New data after a large removal makes earlier renames safe | disks | false pass | open |
| [stalled-disk-out-of-inodes-saves-renames](stalled-disk-out-of-inodes-saves-renames.md) | A stalled disk that runs out of inodes saves renames | disks | false pass | open |
| [mapped-code-meets-no-disk-fault](mapped-code-meets-no-disk-fault.md) | Mapped code meets no fault of reads | disks | false pass | open |
| [failure-after-output-that-fills-the-disk-is-lost](failure-after-output-that-fills-the-disk-is-lost.md) | A failure is lost if the run's output has filled the disk | queue | false pass | open |
| [briefly-held-lock-looks-always-held](briefly-held-lock-looks-always-held.md) | A lock that was held briefly looked always held (narrowed) | time | wrong answer | open |
| [errors-that-wrap-other-causes-are-one-in-tap](errors-that-wrap-other-causes-are-one-in-tap.md) | Errors that wrap other causes are one failure in Node.js's TAP | causes | wrong answer | open |
| [exec-fails-if-its-daemon-shares-a-silent-filter](exec-fails-if-its-daemon-shares-a-silent-filter.md) | `exec` fails if its daemon shares a silent filter | streams | wrong answer | open |
| [file-calls-read-too-long](file-calls-read-too-long.md) | File calls read longer than on ext4 (open) | time | wrong answer | open |
| [free-wait-that-counts-its-rounds-differs](free-wait-that-counts-its-rounds-differs.md) | With free computing, a wait that counts its rounds gives another digest each time | replays | wrong answer | open |
| [go-tests-log-line-is-listed-as-a-failure](go-tests-log-line-is-listed-as-a-failure.md) | A Go test's log line is listed as a failure | causes | wrong answer | open |
| [host-load-flips-verdict](host-load-flips-verdict.md) | The host's load can flip a verdict (narrowed) | time | wrong answer | open |
| [old-junit-file-behind-a-system-link-is-the-cause](old-junit-file-behind-a-system-link-is-the-cause.md) | An old JUnit file behind a link of the host is the cause | causes | wrong answer | open |
| [patched-calls-fail-a-self-check](patched-calls-fail-a-self-check.md) | A program that checked its own code saw patched calls (narrowed) | kernel | wrong answer | open |
| [power-loss-spares-a-partly-shared-folder](power-loss-spares-a-partly-shared-folder.md) | A power loss spares a folder of which another service mounts a part | compose | wrong answer | open |
| [profile-puts-all-time-on-clock-readings](profile-puts-all-time-on-clock-readings.md) | A profile puts all of a loop's time on its clock readings | time | wrong answer | open |
| [rdrand-after-some-self-checks-spoils-replay-silently](rdrand-after-some-self-checks-spoils-replay-silently.md) | `rdrand` after some self-checks spoils a replay silently | replays | wrong answer | open |
| [rdrand-spoils-replay-silently](rdrand-spoils-replay-silently.md) | `rdrand` spoiled a replay, and the report did not say so (narrowed) | replays | wrong answer | open |
| [revocation-in-a-copied-store-revokes-the-real-farms-token](revocation-in-a-copied-store-revokes-the-real-farms-token.md) | A revocation in a copied store revokes the real farm's token | security | wrong answer | open |
| [spin-wait-takes-milliseconds](spin-wait-takes-milliseconds.md) | A spin-wait took milliseconds (narrowed) | time | wrong answer | open |
| [static-program-draws-same-numbers-in-branches](static-program-draws-same-numbers-in-branches.md) | A static program's `get_random()` was the same in every branch (narrowed) | assertions | wrong answer | open |
| [local-load-balancer-is-unreachable-from-the-test](local-load-balancer-is-unreachable-from-the-test.md) | The test cannot reach a load balancer with local traffic | kubernetes | wrong answer | open |
| [fork-of-a-large-cluster-kills-a-held-command](fork-of-a-large-cluster-kills-a-held-command.md) | A long fork ends a `hold` | streams | wrong answer | open |
| [hold-kills-its-command-when-the-leader-dies](hold-kills-its-command-when-the-leader-dies.md) | `hold` can end when the leader dies | streams | wrong answer | open |
| [quiet-exec-is-cut-behind-an-ingress](quiet-exec-is-cut-behind-an-ingress.md) | A quiet `exec` is cut behind a proxy | streams | wrong answer | open |
| [spread-cluster-with-a-slow-part-cannot-be-forked](spread-cluster-with-a-slow-part-cannot-be-forked.md) | A spread cluster with a slow host cannot be forked | replays | wrong answer | open |
| [arming-a-timer-slows-with-their-number](arming-a-timer-slows-with-their-number.md) | Arming a timer is slow in a member that has very many | time | wrong answer | open |
| [drivers-fault-is-refused-in-a-large-cluster](drivers-fault-is-refused-in-a-large-cluster.md) | A driver's fault can be refused in a very large cluster | verdicts | wrong answer | open |
| [logs-of-a-large-cluster-run-out-of-files](logs-of-a-large-cluster-run-out-of-files.md) | `logs` and `timeline` run out of open files | results | wrong answer | open |
| [autoscaler-asks-for-a-core-an-episode-after-each-change-of-leader](autoscaler-asks-for-a-core-an-episode-after-each-change-of-leader.md) | A new leader asks the autoscaler for too many hosts | queue | wrong answer | open |
| [autoscaler-is-told-zero-hosts-when-the-leader-is-not-scraped](autoscaler-is-told-zero-hosts-when-the-leader-is-not-scraped.md) | The autoscaler is told zero while no leader is scraped | queue | wrong answer | open |
| [drained-ephemeral-host-comes-back-undrained](drained-ephemeral-host-comes-back-undrained.md) | A drained ephemeral host can come back undrained | moves | wrong answer | open |
| [helm-chart-fails-ci-jobs-in-a-store-outage](helm-chart-fails-ci-jobs-in-a-store-outage.md) | With the Helm chart, an outage of the store fails CI jobs | store | wrong answer | open |
| [new-leader-lists-clusters-as-starting-at-zero](new-leader-lists-clusters-as-starting-at-zero.md) | A new leader lists clusters as starting | leaders | wrong answer | open |
| [brief-shared-mappings-make-a-kill-incomplete](brief-shared-mappings-make-a-kill-incomplete.md) | Many brief shared mappings make a kill for memory `incomplete` | memory | wrong answer | open |
| [bystanders-freeze-while-a-victim-waits-for-the-disk](bystanders-freeze-while-a-victim-waits-for-the-disk.md) | Processes freeze while one that was killed for memory waits for the disk | memory | wrong answer | open |
| [idle-threads-are-killed-for-memory-on-a-small-disk](idle-threads-are-killed-for-memory-on-a-small-disk.md) | Thousands of idle threads are killed for memory | memory | wrong answer | open |
| [timer-loses-most-ticks-under-threadsanitizer](timer-loses-most-ticks-under-threadsanitizer.md) | A timer loses most of its ticks under ThreadSanitizer | time | wrong answer | open |
| [copy-of-hosts-keeps-a-lookup-fault-for-good](copy-of-hosts-keeps-a-lookup-fault-for-good.md) | A copy of `/etc/hosts` keeps a `lookup` fault for good | network | wrong answer | open |
| [late-change-of-a-teams-share-undoes-a-later-one](late-change-of-a-teams-share-undoes-a-later-one.md) | A late change of a team's share can undo a later one | security | wrong answer | open |
| [paused-host-turns-a-verdict-into-incomplete](paused-host-turns-a-verdict-into-incomplete.md) | A paused host uses up `real_limit` | hosts | wrong answer | open |
| [cancelled-failure-that-waits-to-run-again-has-no-report](cancelled-failure-that-waits-to-run-again-has-no-report.md) | A failure in a cancelled batch can have no report | results | wrong answer | open |
| [balancer-leaves-a-new-connection-hanging](balancer-leaves-a-new-connection-hanging.md) | `kubectl exec` can hang after a control plane is lost | kubernetes | hang | open |
| [lockstep-kubectl-asks-from-a-cut-off-control-plane](lockstep-kubectl-asks-from-a-cut-off-control-plane.md) | `lockstep kubectl` asks a control plane that is cut off | kubernetes | hang | open |
| [check-of-a-busy-register-history-ignores-real-limit](check-of-a-busy-register-history-ignores-real-limit.md) | The check of a history cannot be stopped | assertions | hang | open |
| [dead-first-name-server-cuts-the-farm-off](dead-first-name-server-cuts-the-farm-off.md) | A dead first name server cuts a machine off from the farm | leaders | hang | open |
| [large-upload-never-ends-if-s3-completes-slowly](large-upload-never-ends-if-s3-completes-slowly.md) | A large upload never ends if S3 completes it slowly | store | hang | open |
| [long-log-in-s3-can-never-be-listed-again](long-log-in-s3-can-never-be-listed-again.md) | A very long log in S3 stops the farm | store | hang | open |
| [deleted-batches-uploads-keep-the-store-full-for-a-week](deleted-batches-uploads-keep-the-store-full-for-a-week.md) | Deleted batches' uploads keep a store full | store | hang | open |
| [mutes-of-many-sweeps-make-hosts-lost](mutes-of-many-sweeps-make-hosts-lost.md) | Many `mute` patterns can stop an agent | queue | hang | open |
| [controller-that-starts-before-its-mount-stays-down](controller-that-starts-before-its-mount-stays-down.md) | A controller that starts before its mount stays down | store | hang | open |
| [restore-as-root-exits-0-and-stops-the-packaged-farm](restore-as-root-exits-0-and-stops-the-packaged-farm.md) | A restore as root stops a packaged farm | store | hang | open |
| [workers-killed-behind-a-stalled-disk-fail-the-cluster](workers-killed-behind-a-stalled-disk-fail-the-cluster.md) | Workers that pile up behind a stalled disk fail the cluster | memory | hang | open |
| [spread-pauses-pass-a-millisecond](spread-pauses-pass-a-millisecond.md) | Spread clusters on crowded cores pause for over 1 ms at p99 | time | slow | open |
| [checkpoints-need-more-open-files-than-documented](checkpoints-need-more-open-files-than-documented.md) | Checkpoints need more open files than the manual says | replays | slow | open |
| [each-request-for-an-episode-parses-its-whole-batch](each-request-for-an-episode-parses-its-whole-batch.md) | Each request for an episode parses its whole batch | results | slow | open |
| [guests-evidence-takes-gigabytes-in-the-agent](guests-evidence-takes-gigabytes-in-the-agent.md) | A member's evidence can take gigabytes in its agent | queue | slow | open |
| [long-queue-boots-on-every-free-core](long-queue-boots-on-every-free-core.md) | A long queue boots far more often than it needs to | queue | slow | open |
| [replay-of-a-long-soak-deletes-its-checkpoints](replay-of-a-long-soak-deletes-its-checkpoints.md) | A replay of a long soak deletes its checkpoints | replays | slow | open |
| [mremap-crawls-beside-scattered-shared-memory](mremap-crawls-beside-scattered-shared-memory.md) | `mremap` is slow beside scattered shared memory | memory | slow | open |
| [farm-from-up-takes-no-checkpoints](farm-from-up-takes-no-checkpoints.md) | A farm from plain `lockstep up` takes no checkpoints | replays | slow | open |
| [start-of-a-saved-cluster-is-refused-once](start-of-a-saved-cluster-is-refused-once.md) | `start` of a saved cluster is refused once | moves | lesser | open |
| [harmless-threads-traceback-makes-another-cause](harmless-threads-traceback-makes-another-cause.md) | A harmless thread's traceback makes another cause | causes | lesser | open |
| [downloads-give-up-when-the-leader-hands-over](downloads-give-up-when-the-leader-hands-over.md) | Downloads give up when the leader changes | streams | lesser | open |
| [envoy-ingress-cannot-reach-a-controller](envoy-ingress-cannot-reach-a-controller.md) | Some proxies cannot connect to a controller | security | lesser | open |
| [sigterm-gives-143-for-commands-that-wait-for-a-cluster](sigterm-gives-143-for-commands-that-wait-for-a-cluster.md) | Some commands exit with 143 on `SIGTERM` | results | lesser | open |
| [input-with-its-own-virtual-environment-is-refused](input-with-its-own-virtual-environment-is-refused.md) | An input with a virtual environment of its own is refused | kubernetes | lesser | open |
| [images-folder-in-the-project-is-refused-for-an-images-link](images-folder-in-the-project-is-refused-for-an-images-link.md) | A project is refused for a link in an unpacked image | kubernetes | lesser | open |

## Verdicts and faults

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [stop-during-a-shutdown-never-gets-its-cont](stop-during-a-shutdown-never-gets-its-cont.md) | A `STOP` during a shutdown never got its `CONT` | verdicts | wrong answer | fixed |
| [action-that-stops-its-server-never-counts](action-that-stops-its-server-never-counts.md) | An action that stopped its server never counted | verdicts | wrong answer | fixed |
| [loop-under-the-tests-load-passes](loop-under-the-tests-load-passes.md) | A crash loop that needed the tests' requests passed | verdicts | false pass | fixed |
| [aimed-fault-that-meets-no-request-counts-as-tried](aimed-fault-that-meets-no-request-counts-as-tried.md) | A sweep passed though one kind of its aimed faults had never acted | verdicts | false pass | fixed |
| [aimed-faults-choose-what-they-cannot-hit](aimed-faults-choose-what-they-cannot-hit.md) | Aimed faults chose what they could not hit | verdicts | wrong answer | fixed |
| [aimed-kill-of-a-verdict-member-fails-before-its-restart](aimed-kill-of-a-verdict-member-fails-before-its-restart.md) | An aimed kill of a verdict member failed the run before its restart | verdicts | wrong answer | fixed |
| [aimed-link-in-a-large-cluster-runs-for-minutes](aimed-link-in-a-large-cluster-runs-for-minutes.md) | An aimed link in a large cluster ran for minutes | verdicts | hang | fixed |
| [api-counts-untried-branches-as-passed](api-counts-untried-branches-as-passed.md) | The API counted untried branches as passed | verdicts | false pass | fixed |
| [branch-that-missed-a-drawn-fault-counts-as-passed](branch-that-missed-a-drawn-fault-counts-as-passed.md) | A branch that missed a drawn fault counted as passed | verdicts | false pass | fixed |
| [clock-and-link-faults-that-change-nothing-pass](clock-and-link-faults-that-change-nothing-pass.md) | `clock` and `link` faults that changed nothing passed | verdicts | false pass | fixed |
| [crash-in-recovery-is-excused-by-the-signal](crash-in-recovery-is-excused-by-the-signal.md) | A second server's own death was excused by the first one's signal | verdicts | false pass | fixed |
| [crash-loop-among-frequent-faults-passes](crash-loop-among-frequent-faults-passes.md) | A crash loop among frequent faults passes | verdicts | false pass | fixed |
| [crash-loop-passes-a-search](crash-loop-passes-a-search.md) | A crash loop passed a search | verdicts | false pass | fixed |
| [crash-loop-with-uneven-runs-passes](crash-loop-with-uneven-runs-passes.md) | A crash loop with uneven runs passes | verdicts | false pass | fixed |
| [crash-of-a-member-that-has-not-started-passes](crash-of-a-member-that-has-not-started-passes.md) | A crash of a member that had not started passed | verdicts | false pass | fixed |
| [disk-fault-that-hits-only-write-back-did-nothing](disk-fault-that-hits-only-write-back-did-nothing.md) | A write-back was credited to the wrong `disk` fault | verdicts | false pass | fixed |
| [disk-fault-with-two-keys-passes-unmet](disk-fault-with-two-keys-passes-unmet.md) | A disk fault passed with one of its keys unmet | verdicts | false pass | fixed |
| [drawn-kill-cuts-short-the-files-reboot](drawn-kill-cuts-short-the-files-reboot.md) | A drawn `kill` cut the file's `reboot` short | verdicts | false pass | fixed |
| [drawn-reboot-that-did-nothing-counts-as-passed](drawn-reboot-that-did-nothing-counts-as-passed.md) | A drawn `reboot` that did nothing counted as passed | verdicts | false pass | fixed |
| [drawn-restart-boots-a-member-that-the-driver-killed](drawn-restart-boots-a-member-that-the-driver-killed.md) | A drawn `restart` booted a member that the driver had killed | verdicts | false pass | fixed |
| [driver-that-a-term-kills-beside-a-survivor-passes](driver-that-a-term-kills-beside-a-survivor-passes.md) | A driver that a `TERM` kills beside a survivor passes | verdicts | false pass | fixed |
| [driver-that-dies-of-a-term-before-tee-passes](driver-that-dies-of-a-term-before-tee-passes.md) | A driver that died of a fault's `TERM` before `\| tee` passed | verdicts | false pass | fixed |
| [driver-that-dies-of-a-term-under-wait-passes](driver-that-dies-of-a-term-under-wait-passes.md) | Drivers that a `TERM` killed under `wait` passed | verdicts | false pass | fixed |
| [driver-that-exits-0-for-a-faults-hup-passes](driver-that-exits-0-for-a-faults-hup-passes.md) | A driver that exits with 0 for a fault's `HUP` passes | verdicts | false pass | fixed |
| [driver-that-exits-0-for-a-faults-term-passes](driver-that-exits-0-for-a-faults-term-passes.md) | A driver that exited with 0 for a fault's `TERM` passed | verdicts | false pass | fixed |
| [drivers-aimed-fault-returns-before-it-hits](drivers-aimed-fault-returns-before-it-hits.md) | A driver's aimed fault returned before it hit | verdicts | false pass | fixed |
| [end-of-an-aimed-fault-undoes-an-earlier-one](end-of-an-aimed-fault-undoes-an-earlier-one.md) | The end of an aimed fault undid an earlier one | verdicts | wrong answer | fixed |
| [endless-crash-loop-passes-beside-a-verdict-service](endless-crash-loop-passes-beside-a-verdict-service.md) | An endless crash loop passed beside a verdict service | verdicts | false pass | fixed |
| [failed-recovery-action-passes](failed-recovery-action-passes.md) | A run passed though its recovery action had failed | verdicts | false pass | fixed |
| [failure-during-a-shutdown-passes](failure-during-a-shutdown-passes.md) | A failure during a shutdown passed | verdicts | false pass | fixed |
| [fault-hits-an-earlier-holder-of-a-printed-role](fault-hits-an-earlier-holder-of-a-printed-role.md) | A fault hit an earlier holder of a printed role | verdicts | false pass | fixed |
| [fault-at-set-up-is-undone-at-once-and-passes](fault-at-set-up-is-undone-at-once-and-passes.md) | A fault at set-up was undone at once, and passed | verdicts | false pass | fixed |
| [fault-beneath-a-stall-counts-as-having-acted](fault-beneath-a-stall-counts-as-having-acted.md) | A key beside a stall counted as having acted | verdicts | false pass | fixed |
| [fault-hits-the-old-leader-within-one-latency](fault-hits-the-old-leader-within-one-latency.md) | A fault hit the old leader within one latency of an election | verdicts | false pass | fixed |
| [fault-line-that-never-ends-lets-the-episode-pass](fault-line-that-never-ends-lets-the-episode-pass.md) | A fault line that never ended let the episode pass | verdicts | false pass | fixed |
| [fault-on-a-group-hits-a-spread-cluster-at-two-times](fault-on-a-group-hits-a-spread-cluster-at-two-times.md) | A client's fault hit a spread group at two times | verdicts | wrong answer | fixed |
| [fault-on-a-member-that-is-off-passes](fault-on-a-member-that-is-off-passes.md) | A partition, link or throttle of a member that is off counts as having acted | verdicts | false pass | fixed |
| [files-restart-is-taken-for-anothers-undoing](files-restart-is-taken-for-anothers-undoing.md) | A file's `restart` was dropped as the undoing of another's fault | verdicts | false pass | fixed |
| [half-a-fault-line-behind-a-pipe-is-obeyed](half-a-fault-line-behind-a-pipe-is-obeyed.md) | Half a fault line is obeyed if its killed writer was behind a pipe | verdicts | false pass | fixed |
| [half-a-fault-line-behind-a-socket-is-obeyed](half-a-fault-line-behind-a-socket-is-obeyed.md) | Half a fault line was obeyed behind `grep \| tee` or a socket | verdicts | false pass | fixed |
| [kernels-rewrite-of-hosts-meets-a-disk-fault](kernels-rewrite-of-hosts-meets-a-disk-fault.md) | The kernel's own rewrite of `/etc/hosts` counted as meeting a fault | verdicts | false pass | fixed |
| [killed-drivers-in-shell-functions-pass-under-wait](killed-drivers-in-shell-functions-pass-under-wait.md) | Killed drivers in shell functions pass under `wait` | verdicts | false pass | fixed |
| [last-check-starts-before-the-undo-has-run](last-check-starts-before-the-undo-has-run.md) | The last check started before the `undo` had run | verdicts | wrong answer | fixed |
| [last-fault-of-a-long-write-is-dropped-silently](last-fault-of-a-long-write-is-dropped-silently.md) | The last fault of a long write was dropped silently | verdicts | false pass | fixed |
| [late-cancel-makes-an-untested-sweep-pass](late-cancel-makes-an-untested-sweep-pass.md) | A late `cancel` made a pass of a sweep whose faults never acted | verdicts | false pass | fixed |
| [loop-of-panics-passes-a-search](loop-of-panics-passes-a-search.md) | A loop of panics passes a search | verdicts | false pass | fixed |
| [member-frozen-from-its-start-never-runs-and-passes](member-frozen-from-its-start-never-runs-and-passes.md) | A member that was frozen from its start never ran, and passed | verdicts | false pass | fixed |
| [member-frozen-in-its-skew-never-runs-and-passes](member-frozen-in-its-skew-never-runs-and-passes.md) | A member that was frozen in its skew never ran, and passed | verdicts | false pass | fixed |
| [others-leaves-out-members-without-the-role](others-leaves-out-members-without-the-role.md) | "others" left out the members that did not declare the role | verdicts | false pass | fixed |
| [own-death-after-signal-is-excused](own-death-after-signal-is-excused.md) | A command's own death was excused after a `signal` fault | verdicts | false pass | narrowed |
| [own-exit-soon-after-a-signal-is-excused](own-exit-soon-after-a-signal-is-excused.md) | A command's own exit soon after a signal is excused | verdicts | false pass | fixed |
| [own-exit-soon-after-a-term-is-excused](own-exit-soon-after-a-term-is-excused.md) | A command's own exit soon after a `TERM` is excused | verdicts | false pass | fixed |
| [path-stall-passes-without-holding-a-copy](path-stall-passes-without-holding-a-copy.md) | A path's stall passed without holding anything | verdicts | false pass | fixed |
| [planned-cut-of-an-unused-port-passes](planned-cut-of-an-unused-port-passes.md) | A planned cut of an unused port passed | verdicts | false pass | fixed |
| [quiet-period-makes-a-later-fault-vanish](quiet-period-makes-a-later-fault-vanish.md) | A quiet period made a later fault vanish | verdicts | false pass | fixed |
| [reboot-that-a-kill-cuts-short-passes](reboot-that-a-kill-cuts-short-passes.md) | A `reboot` that a `kill` cut short passed | verdicts | false pass | fixed |
| [reboot-that-never-happened-passes](reboot-that-never-happened-passes.md) | A reboot that never happened passed | verdicts | false pass | fixed |
| [recovery-action-that-hangs-passes](recovery-action-that-hangs-passes.md) | A run passed though its recovery action never ended | verdicts | false pass | fixed |
| [relaunch-that-never-starts-its-command-passes](relaunch-that-never-starts-its-command-passes.md) | A `relaunch` that never started its command passed | verdicts | false pass | fixed |
| [ring-of-three-cuts-nothing-and-passes](ring-of-three-cuts-nothing-and-passes.md) | A ring of three sides cut nothing, and passed | verdicts | false pass | fixed |
| [run-branch-passes-a-fault-that-never-acted](run-branch-passes-a-fault-that-never-acted.md) | `run --branch` passed a branch whose drawn fault never acted | verdicts | false pass | fixed |
| [search-misses-a-crash-loop-beside-a-verdict-service](search-misses-a-crash-loop-beside-a-verdict-service.md) | A search misses a crash loop beside a verdict service | verdicts | false pass | fixed |
| [second-name-server-counts-as-a-stale-answer](second-name-server-counts-as-a-stale-answer.md) | Two name servers that disagreed counted as a stale answer | verdicts | false pass | fixed |
| [second-partition-ends-the-first-silently](second-partition-ends-the-first-silently.md) | A second partition ended the first with no word | verdicts | false pass | fixed |
| [server-that-never-returns-from-a-reboot-counts-as-recovered](server-that-never-returns-from-a-reboot-counts-as-recovered.md) | A server that never returned from a reboot counted as recovered | verdicts | false pass | fixed |
| [shutdown-fault-that-does-nothing-in-a-programs-own-passes](shutdown-fault-that-does-nothing-in-a-programs-own-passes.md) | A `shutdown` fault lost its `grace` during a program's own `poweroff` | verdicts | false pass | fixed |
| [signal-to-a-check-in-another-member-passes](signal-to-a-check-in-another-member-passes.md) | A signal to a check in another member passes | verdicts | false pass | fixed |
| [slow-crash-loop-passes-beside-a-standing-fault](slow-crash-loop-passes-beside-a-standing-fault.md) | A slow crash loop passes beside a standing fault | verdicts | false pass | fixed |
| [slow-or-cut-short-crash-loop-passes](slow-or-cut-short-crash-loop-passes.md) | A crash loop that is slow or cut short passes | verdicts | false pass | fixed |
| [slow-role-command-eats-the-faults-lasting](slow-role-command-eats-the-faults-lasting.md) | A slow role command ate the fault's `lasting` | verdicts | false pass | fixed |
| [start-after-the-verdict-pays-a-members-debt](start-after-the-verdict-pays-a-members-debt.md) | A start after the verdict paid a member's debt | verdicts | false pass | fixed |
| [started-cluster-passes-though-a-freeze-kept-a-member-from-running](started-cluster-passes-though-a-freeze-kept-a-member-from-running.md) | A started cluster passed though a freeze had kept a member from running | verdicts | false pass | fixed |
| [sweep-undoing-erases-standing-latency](sweep-undoing-erases-standing-latency.md) | Undoing a drawn fault erased the file's own latency, disk, throttle or partition | verdicts | false pass | fixed |
| [verdict-ignores-exit-just-before-limit-or-kill](verdict-ignores-exit-just-before-limit-or-kill.md) | An exit just before `limit` or a fault got the wrong outcome | verdicts | false pass | fixed |
| [verdict-service-passes-though-a-service-never-started](verdict-service-passes-though-a-service-never-started.md) | A verdict passed though another member had never started | verdicts | false pass | fixed |
| [branchs-reboot-does-not-keep-its-trunk-going](branchs-reboot-does-not-keep-its-trunk-going.md) | A branch's `reboot` did not keep its trunk going | verdicts | wrong answer | fixed |
| [callers-fault-just-after-the-last-exit-spoils-the-pass](callers-fault-just-after-the-last-exit-spoils-the-pass.md) | A caller's fault just after the last exit spoiled the pass | verdicts | wrong answer | fixed |
| [check-after-a-killed-writer-in-a-pipeline-is-incomplete](check-after-a-killed-writer-in-a-pipeline-is-incomplete.md) | A check after a killed writer in a pipeline is `incomplete` | verdicts | wrong answer | fixed |
| [client-of-a-signalled-service-is-a-crash-loop](client-of-a-signalled-service-is-a-crash-loop.md) | The client of a service that a signal had ended was taken for a crash loop | verdicts | wrong answer | fixed |
| [drawn-crash-is-never-undone-after-a-watchdog](drawn-crash-is-never-undone-after-a-watchdog.md) | A drawn `crash` was never undone after a watchdog | verdicts | wrong answer | fixed |
| [drawn-kill-makes-a-drivers-shutdown-fail-the-sweep](drawn-kill-makes-a-drivers-shutdown-fail-the-sweep.md) | A drawn kill made a driver's `shutdown` fail a sound sweep | verdicts | wrong answer | fixed |
| [drawn-loop-of-a-service-that-needs-the-tests-fails](drawn-loop-of-a-service-that-needs-the-tests-fails.md) | A drawn loop of a service that needs the tests fails | verdicts | wrong answer | fixed |
| [drawn-stop-is-never-undone-after-a-drivers-cont](drawn-stop-is-never-undone-after-a-drivers-cont.md) | A drawn `STOP` was never undone after a driver's own `CONT` | verdicts | wrong answer | fixed |
| [drawn-undoing-ends-a-guests-stop](drawn-undoing-ends-a-guests-stop.md) | The undoing of a drawn stop ended a guest's own | verdicts | wrong answer | fixed |
| [fault-line-cut-after-a-value-is-another-fault](fault-line-cut-after-a-value-is-another-fault.md) | A fault line that stdio cuts after a value was obeyed as another fault | verdicts | wrong answer | fixed |
| [fault-line-cut-by-stdio-is-refused](fault-line-cut-by-stdio-is-refused.md) | A fault line that stdio cut in two was refused | verdicts | wrong answer | fixed |
| [fault-lines-from-go-are-not-joined](fault-lines-from-go-are-not-joined.md) | Fault lines that Go's `bufio` cut were not joined | verdicts | wrong answer | fixed |
| [freeze-makes-a-signals-death-a-failure](freeze-makes-a-signals-death-a-failure.md) | Other faults used up a wrapper's time to pass a signal's code on | verdicts | wrong answer | fixed |
| [full-disk-whose-writes-all-fail-is-incomplete](full-disk-whose-writes-all-fail-is-incomplete.md) | A full disk whose writes all fail made a sound episode `incomplete` | verdicts | wrong answer | fixed |
| [ignored-second-signal-cancels-the-firsts-excuse](ignored-second-signal-cancels-the-firsts-excuse.md) | A second signal that was ignored failed a right shutdown | verdicts | wrong answer | fixed |
| [kill-before-start-panics-kernel](kill-before-start-panics-kernel.md) | Killing a member before its `start` panicked its kernel at the end | verdicts | wrong answer | fixed |
| [long-guest-fault-is-refused](long-guest-fault-is-refused.md) | A guest's valid fault of over 4,096 bytes was refused | verdicts | wrong answer | fixed |
| [one-error-long-after-an-outage-is-a-crash-loop](one-error-long-after-an-outage-is-a-crash-loop.md) | One error long after an outage is a crash loop | verdicts | wrong answer | fixed |
| [own-check-after-a-scripts-wait-is-incomplete](own-check-after-a-scripts-wait-is-incomplete.md) | A driver's own check after a script's `wait` was `incomplete` | verdicts | wrong answer | fixed |
| [quiet-spell-leaves-a-clock-stepped](quiet-spell-leaves-a-clock-stepped.md) | A quiet spell leaves a clock stepped | verdicts | wrong answer | fixed |
| [restart-after-the-verdict-runs-it-again](restart-after-the-verdict-runs-it-again.md) | A `restart` just after the last exit ran the verdict member again | verdicts | wrong answer | fixed |
| [run-past-its-verdict-fails-a-sound-system](run-past-its-verdict-fails-a-sound-system.md) | A run that went past its verdict failed a sound system | verdicts | wrong answer | fixed |
| [scripts-shutdown-on-hup-is-incomplete](scripts-shutdown-on-hup-is-incomplete.md) | A script's shutdown on `HUP` was `incomplete` | verdicts | wrong answer | fixed |
| [service-that-needs-the-tests-fails-after-their-pass](service-that-needs-the-tests-fails-after-their-pass.md) | A service that needs the tests fails the run after their pass | verdicts | wrong answer | fixed |
| [signal-that-kills-a-test-command-fails-the-run](signal-that-kills-a-test-command-fails-the-run.md) | A signal that killed a test command failed the run | verdicts | wrong answer | fixed |
| [sweep-takes-two-members-down-at-once](sweep-takes-two-members-down-at-once.md) | A sweep took two members down at once | verdicts | wrong answer | fixed |
| [table-name-takes-in-another-member](table-name-takes-in-another-member.md) | The table `db` took in a separate member `db3` | verdicts | wrong answer | fixed |
| [verdict-near-limit-depends-on-placement](verdict-near-limit-depends-on-placement.md) | A verdict just before `limit` depended on the placement | verdicts | wrong answer | fixed |
| [whole-fault-line-after-a-failed-probe-is-dropped](whole-fault-line-after-a-failed-probe-is-dropped.md) | A whole fault line was dropped after a failed probe | verdicts | wrong answer | fixed |
| [whole-fault-line-is-dropped-after-a-servers-crash](whole-fault-line-is-dropped-after-a-servers-crash.md) | A whole fault line was dropped after a server's crash | verdicts | wrong answer | fixed |
| [zones-fault-is-owed-for-a-member-that-is-down](zones-fault-is-owed-for-a-member-that-is-down.md) | A zone's fault was owed for a member that was down already | verdicts | wrong answer | fixed |
| [stuck-guest-at-the-end-outlasts-real-limit](stuck-guest-at-the-end-outlasts-real-limit.md) | A guest that is stuck as it powers off held the run past `real_limit` | verdicts | hang | fixed |
| [overwrite-does-not-meet-a-full-disk](overwrite-does-not-meet-a-full-disk.md) | An overwrite does not meet a `full` disk | verdicts | lesser | not a bug |
| [reason-blames-a-missing-setup-complete](reason-blames-a-missing-setup-complete.md) | A reason blamed a missing `setup_complete` that nothing needed | verdicts | lesser | fixed |
| [second-crash-gives-no-notice](second-crash-gives-no-notice.md) | A second `crash` did nothing, and did not say so | verdicts | lesser | fixed |

## Assertions and histories

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [assertion-in-a-file-that-another-service-renamed-passes](assertion-in-a-file-that-another-service-renamed-passes.md) | A false assertion passed in a file that another service had renamed | assertions | false pass | fixed |
| [assertions-are-lost-where-run-is-hidden](assertions-are-lost-where-run-is-hidden.md) | Assertions were lost in another root, or under a mount over `/run` | assertions | false pass | fixed |
| [assertions-are-lost-where-run-is-read-only](assertions-are-lost-where-run-is-read-only.md) | Assertions were lost where `/run` was read-only or closed | assertions | false pass | fixed |
| [broken-assertion-in-sdk-jsonl-passes](broken-assertion-in-sdk-jsonl-passes.md) | A false assertion in an `sdk.jsonl` of another folder passed | assertions | false pass | fixed |
| [deep-template-beside-a-sound-one-is-ignored](deep-template-beside-a-sound-one-is-ignored.md) | A template one folder too deep is ignored beside a sound one | assertions | false pass | fixed |
| [fallback-sdk-assertion-passes](fallback-sdk-assertion-passes.md) | A false assertion in the fallback SDK's file passed | assertions | false pass | fixed |
| [false-assertion-by-another-name-still-passes](false-assertion-by-another-name-still-passes.md) | Three more ways to `sdk.jsonl` were not heard | assertions | false pass | fixed |
| [false-assertion-in-a-mounted-file-passes](false-assertion-in-a-mounted-file-passes.md) | A false assertion passed if `sdk.jsonl` was a mount of another file | assertions | false pass | fixed |
| [false-assertion-is-dropped-and-episode-passes](false-assertion-is-dropped-and-episode-passes.md) | A false assertion passed if its line was long, split or indented | assertions | false pass | fixed |
| [false-assertion-through-a-fifo-passes](false-assertion-through-a-fifo-passes.md) | A false assertion passed if `sdk.jsonl` was a FIFO, a device or a link to `/dev/stdout` | assertions | false pass | fixed |
| [false-assertion-through-a-symlink-passes](false-assertion-through-a-symlink-passes.md) | A false assertion passes if `sdk.jsonl` is a link to another name | assertions | false pass | fixed |
| [go-program-under-su-loses-its-assertions](go-program-under-su-loses-its-assertions.md) | A static Go program lost its assertions in a clean environment | assertions | false pass | fixed |
| [half-written-false-assertion-passes](half-written-false-assertion-passes.md) | A half-written false assertion passed | assertions | false pass | fixed |
| [history-in-which-nothing-worked-passes](history-in-which-nothing-worked-passes.md) | A history in which nothing worked passed | assertions | false pass | fixed |
| [history-misjudges-enum-keys-async-calls-and-large-floats](history-misjudges-enum-keys-async-calls-and-large-floats.md) | `History` recorded something else than the driver did | assertions | false pass | fixed |
| [history-that-is-handed-to-a-worker-loses-its-operations](history-that-is-handed-to-a-worker-loses-its-operations.md) | A history that was handed to a worker lost its operations | assertions | false pass | fixed |
| [history-with-large-integers-passes](history-with-large-integers-passes.md) | A stale read passed if its values were over 64 bits | assertions | false pass | fixed |
| [images-variable-silently-drops-every-assertion](images-variable-silently-drops-every-assertion.md) | An image's variable dropped every assertion of its member | assertions | false pass | fixed |
| [muted-exit-of-a-service-mutes-its-test-commands](muted-exit-of-a-service-mutes-its-test-commands.md) | A mute of a service's exit muted its test commands | assertions | false pass | fixed |
| [muted-write-skew-hides-a-stale-read](muted-write-skew-hides-a-stale-read.md) | Muted write skew hides a stale read | assertions | false pass | fixed |
| [operations-after-the-last-check-go-unjudged](operations-after-the-last-check-go-unjudged.md) | A member's operations after the last check go unjudged | assertions | false pass | fixed |
| [own-voidstar-library-swallows-assertions](own-voidstar-library-swallows-assertions.md) | A member's own `libvoidstar.so` swallowed its assertions | assertions | false pass | fixed |
| [pasted-mute-with-an-or-mutes-every-failure](pasted-mute-with-an-or-mutes-every-failure.md) | A pasted mute with two bars in it muted every failure | assertions | false pass | fixed |
| [pods-false-assertion-passes](pods-false-assertion-passes.md) | A pod's false assertion passed | assertions | false pass | fixed |
| [recovery-is-judged-amid-a-drivers-faults](recovery-is-judged-amid-a-drivers-faults.md) | A recovery is judged amid a driver's faults | assertions | false pass | fixed |
| [run-passes-though-no-driver-ran](run-passes-though-no-driver-ran.md) | A run passed though no driver ran | assertions | false pass | fixed |
| [run-passes-with-only-an-anytime-that-never-ends](run-passes-with-only-an-anytime-that-never-ends.md) | A run passed with only an `anytime_` command that never ended | assertions | false pass | fixed |
| [sdk-output-by-its-other-name-drops-every-assertion](sdk-output-by-its-other-name-drops-every-assertion.md) | Another name for the file of assertions turned them all off | assertions | false pass | fixed |
| [siblings-events-hide-a-stalled-assertion](siblings-events-hide-a-stalled-assertion.md) | A sibling's events hid a stalled assertion | assertions | false pass | fixed |
| [small-slips-of-assertions-and-shares](small-slips-of-assertions-and-shares.md) | Mending an assertion's details changed its message, and four small slips more | assertions | false pass | fixed |
| [template-beside-a-verdict-service-never-runs](template-beside-a-verdict-service-never-runs.md) | A template beside a verdict service never ran | assertions | false pass | fixed |
| [template-one-folder-too-deep-passes](template-one-folder-too-deep-passes.md) | A template that lay one folder too deep passed | assertions | false pass | fixed |
| [test-commands-of-a-late-member-are-dropped](test-commands-of-a-late-member-are-dropped.md) | A late member's test commands were dropped | assertions | false pass | fixed |
| [threads-assertions-are-mixed](threads-assertions-are-mixed.md) | Assertions that threads wrote side by side were mixed | assertions | false pass | fixed |
| [transactions-pass-that-no-order-explains](transactions-pass-that-no-order-explains.md) | Transactions pass that no order explains | assertions | false pass | fixed |
| [unreadable-false-assertion-passes](unreadable-false-assertion-passes.md) | An unreadable assertion passed if its keys came in another order | assertions | false pass | fixed |
| [voidstar-placeholder-installed-later-swallows-assertions](voidstar-placeholder-installed-later-swallows-assertions.md) | A placeholder library that came after the boot swallowed assertions | assertions | false pass | fixed |
| [wait-for-takes-an-async-probe-for-true](wait-for-takes-an-async-probe-for-true.md) | `wait_for` took an `async` probe for true | assertions | false pass | fixed |
| [whole-false-assertion-is-held-past-the-verdict](whole-false-assertion-is-held-past-the-verdict.md) | A whole false assertion was held past the verdict | assertions | false pass | fixed |
| [register-that-was-never-read-passes](register-that-was-never-read-passes.md) | A register that was never read passed | assertions | false pass | fixed |
| [writes-lost-with-the-drivers-power-are-never-read-back](writes-lost-with-the-drivers-power-are-never-read-back.md) | Writes that were lost with the driver's power were never read back | assertions | false pass | fixed |
| [store-that-refuses-all-writes-counts-as-recovered](store-that-refuses-all-writes-counts-as-recovered.md) | A store that refused all writes counted as recovered | assertions | false pass | fixed |
| [set-read-that-no-order-explains-passes](set-read-that-no-order-explains-passes.md) | A read of a set that no order explains passed | assertions | false pass | fixed |
| [log-whose-polls-skip-messages-passes](log-whose-polls-skip-messages-passes.md) | A log whose polls skipped messages passed | assertions | false pass | fixed |
| [replica-that-never-catches-up-passes-as-eventually-consistent](replica-that-never-catches-up-passes-as-eventually-consistent.md) | A replica that never caught up passed as eventually consistent | assertions | false pass | fixed |
| [go-history-takes-different-binary-values-for-one](go-history-takes-different-binary-values-for-one.md) | Go's library took different binary values for one | assertions | false pass | fixed |
| [history-with-no-model-goes-unchecked](history-with-no-model-goes-unchecked.md) | A history with no model went unchecked | assertions | false pass | fixed |
| [bank-that-drops-every-transfer-passes](bank-that-drops-every-transfer-passes.md) | A bank that dropped every transfer passed | assertions | false pass | fixed |
| [broken-history-within-bound-is-undecided](broken-history-within-bound-is-undecided.md) | A broken history within the stated bound was `incomplete` | assertions | wrong answer | fixed |
| [check-fails-correct-register-while-threads-run](check-fails-correct-register-while-threads-run.md) | `History.check()` failed a right history while threads still ran | assertions | wrong answer | fixed |
| [correct-history-with-timeouts-is-undecided](correct-history-with-timeouts-is-undecided.md) | A right history with time-outs was `incomplete` | assertions | wrong answer | fixed |
| [end-cuts-an-assertion-and-spoils-the-pass](end-cuts-an-assertion-and-spoils-the-pass.md) | The cluster's own stop cut an assertion, and spoiled the pass | assertions | wrong answer | fixed |
| [go-sdk-without-cgo-fails-at-boot](go-sdk-without-cgo-fails-at-boot.md) | The Go SDK without cgo failed every episode at its boot | assertions | wrong answer | fixed |
| [history-files-are-misread](history-files-are-misread.md) | Files of histories are misread | assertions | wrong answer | fixed |
| [lagging-replica-counts-as-a-loss](lagging-replica-counts-as-a-loss.md) | A lagging replica counts as a loss | assertions | wrong answer | fixed |
| [mount-on-the-assertions-path-fails](mount-on-the-assertions-path-fails.md) | A mount on `/run/lockstep/assertions` failed | assertions | wrong answer | fixed |
| [one-threads-junk-counts-as-torn](one-threads-junk-counts-as-torn.md) | One thread's unfinished junk counted as text that several threads had torn | assertions | wrong answer | fixed |
| [python-sdks-truthy-condition-ends-the-run](python-sdks-truthy-condition-ends-the-run.md) | A truthy condition from Python's SDK ended the run | assertions | wrong answer | fixed |
| [replaced-placeholder-lacks-functions](replaced-placeholder-lacks-functions.md) | Lockstep's library lacked functions of the placeholder that it replaced | assertions | wrong answer | fixed |
| [restarted-driver-inherits-its-clients](restarted-driver-inherits-its-clients.md) | A restarted driver inherits its clients | assertions | wrong answer | fixed |
| [sound-templates-are-called-misplaced](sound-templates-are-called-misplaced.md) | Sound templates were called misplaced | assertions | wrong answer | fixed |
| [truthy-condition-in-a-forked-worker-ends-the-run](truthy-condition-in-a-forked-worker-ends-the-run.md) | A truthy condition in a forked worker ended the run | assertions | wrong answer | fixed |
| [last-read-never-tries-the-nodes-that-answer](last-read-never-tries-the-nodes-that-answer.md) | The last read never tried the nodes that answered | assertions | wrong answer | fixed |
| [set-workload-outgrows-the-limit-in-minutes](set-workload-outgrows-the-limit-in-minutes.md) | The set workload outgrew the limit in minutes | assertions | wrong answer | fixed |
| [sound-store-gets-no-verdict-from-the-rw-register-workload](sound-store-gets-no-verdict-from-the-rw-register-workload.md) | A sound store got no verdict from the rw-register workload | assertions | wrong answer | fixed |
| [lost-messages-get-no-verdict-after-a-drivers-kill](lost-messages-get-no-verdict-after-a-drivers-kill.md) | Lost messages got no verdict after a driver's kill | assertions | wrong answer | fixed |
| [base-run-takes-its-branchs-faults-for-over-and-fails-a-history](base-run-takes-its-branchs-faults-for-over-and-fails-a-history.md) | A base run took its branch's faults for over, and failed a history | assertions | wrong answer | fixed |
| [open-stand-in-has-no-path](open-stand-in-has-no-path.md) | An open stand-in for the assertions' file had no path | assertions | lesser | fixed |
| [refused-fault-is-asked-for-twice](refused-fault-is-asked-for-twice.md) | The drivers' library asked twice for a fault that was refused | assertions | lesser | fixed |
| [static-shell-gets-the-sdks-notice](static-shell-gets-the-sdks-notice.md) | A script got the notice about `get_random()` | assertions | lesser | fixed |

## Searches and retries

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [ctrl-c-as-a-search-ends-loses-all-its-findings](ctrl-c-as-a-search-ends-loses-all-its-findings.md) | An interrupt as a search ended lost all its findings | searches | loss | fixed |
| [random-faults-spoil-written-ones-if-either-is-aimed](random-faults-spoil-written-ones-if-either-is-aimed.md) | Random faults spoiled written ones if either was aimed | searches | false pass | fixed |
| [retry-and-shrink-drop-the-heal-of-an-aimed-partition](retry-and-shrink-drop-the-heal-of-an-aimed-partition.md) | `retry` and `shrink` dropped the `heal` of an aimed partition | searches | wrong answer | fixed |
| [retry-says-fixed-of-a-raised-time-out-if-the-fault-is-aimed](retry-says-fixed-of-a-raised-time-out-if-the-fault-is-aimed.md) | `retry` said `fixed` of a raised time-out if the fault was aimed | searches | false pass | fixed |
| [retry-says-fixed-though-its-aimed-fault-never-acted](retry-says-fixed-though-its-aimed-fault-never-acted.md) | `retry` said `fixed` though its aimed fault never acted | searches | false pass | fixed |
| [search-discards-a-no-verdict-run-that-it-keeps](search-discards-a-no-verdict-run-that-it-keeps.md) | A search discarded a run with no verdict that it meant to keep | searches | loss | fixed |
| [search-overwrites-anothers-summary](search-overwrites-anothers-summary.md) | A search overwrote another episode's `search.json` | searches | loss | fixed |
| [retry-of-a-finding-says-fixed-though-its-test-is-now-skipped](retry-of-a-finding-says-fixed-though-its-test-is-now-skipped.md) | `retry` said `fixed` though the failed test was now skipped | searches | false pass | fixed |
| [search-passes-while-its-hosts-are-drained](search-passes-while-its-hosts-are-drained.md) | A search passed while its hosts were drained | searches | false pass | fixed |
| [collect-by-id-takes-a-shrunk-run-for-the-whole-plan](collect-by-id-takes-a-shrunk-run-for-the-whole-plan.md) | `collect ID` takes a shrunk run for the whole plan | searches | false pass | fixed |
| [mute-that-matches-a-members-name-hides-its-assertions-in-retry](mute-that-matches-a-members-name-hides-its-assertions-in-retry.md) | A mute that matched a member's name hid its assertions in `search` and `retry` | searches | false pass | fixed |
| [muted-assertion-hides-another](muted-assertion-hides-another.md) | A muted assertion hid one that was not muted | searches | false pass | fixed |
| [muted-assertion-hides-later-failure](muted-assertion-hides-later-failure.md) | A muted assertion hid every later failure of its branch | searches | false pass | fixed |
| [retry-aims-only-the-mildest-branch](retry-aims-only-the-mildest-branch.md) | `retry` aimed only the mildest branch | searches | false pass | fixed |
| [retry-before-the-fork-skips-the-sweep](retry-before-the-fork-skips-the-sweep.md) | `retry` of a failure before the fork skips the sweep | searches | false pass | fixed |
| [retry-calls-a-shifted-draw-a-fix](retry-calls-a-shifted-draw-a-fix.md) | `retry` called a program fixed that only drew its numbers in another order | searches | false pass | fixed |
| [retry-counts-the-failures-own-seed](retry-counts-the-failures-own-seed.md) | A long retry called a rare failure fixed more often than 1 time in 20 | searches | false pass | fixed |
| [retry-counts-untried-runs-as-passed](retry-counts-untried-runs-as-passed.md) | `retry` counted untried runs as passed | searches | false pass | fixed |
| [retry-fixed-before-the-restart](retry-fixed-before-the-restart.md) | `retry` said `fixed` though no run reached the restart | searches | false pass | fixed |
| [retry-fixed-by-rewording-a-line](retry-fixed-by-rewording-a-line.md) | `retry` said `fixed` though no fault found its line | searches | false pass | fixed |
| [retry-fixed-though-signal-missed](retry-fixed-though-signal-missed.md) | `retry` said `fixed` though the signal found no process | searches | false pass | fixed |
| [retry-heals-what-a-search-never-does](retry-heals-what-a-search-never-does.md) | `retry` healed what a search never does | searches | false pass | fixed |
| [retry-ignores-a-new-failure-of-the-retried-branch](retry-ignores-a-new-failure-of-the-retried-branch.md) | `retry` ignored a new failure of the retried branch | searches | false pass | fixed |
| [retry-ignores-a-new-failure-that-only-the-branch-brings](retry-ignores-a-new-failure-that-only-the-branch-brings.md) | `retry` ignores a new failure that only the branch's faults bring | searches | false pass | fixed |
| [retry-makes-one-power-loss-a-rolling-restart](retry-makes-one-power-loss-a-rolling-restart.md) | `retry` made one power loss a rolling restart | searches | false pass | fixed |
| [retry-moves-a-fault-and-hides-the-failure](retry-moves-a-fault-and-hides-the-failure.md) | `retry` moved a fault to before a failure, and said `fixed` | searches | false pass | fixed |
| [retry-of-a-branch-of-a-shared-boot-has-one-seed](retry-of-a-branch-of-a-shared-boot-has-one-seed.md) | All runs of a retry had one chance, if the failure was a branch of a shared boot | searches | false pass | fixed |
| [retry-of-a-drawn-fault-skips-the-files-later-ones](retry-of-a-drawn-fault-skips-the-files-later-ones.md) | `retry` of a drawn fault skipped the file's later ones | searches | false pass | fixed |
| [retry-of-a-muted-finding-checks-another-test](retry-of-a-muted-finding-checks-another-test.md) | `retry` of a muted finding checked another test | searches | false pass | fixed |
| [retry-of-compose-puts-faults-into-the-setup](retry-of-compose-puts-faults-into-the-setup.md) | `retry` of a Compose file put its faults at the wrong times | searches | false pass | fixed |
| [retry-says-fixed-of-a-program-that-only-logs-more](retry-says-fixed-of-a-program-that-only-logs-more.md) | `retry` called a program fixed that only logged more | searches | false pass | fixed |
| [retry-says-fixed-of-a-raised-time-out](retry-says-fixed-of-a-raised-time-out.md) | `retry` said `fixed` of a raised time-out | searches | false pass | fixed |
| [retry-says-fixed-of-a-regression-behind-a-flaky-test](retry-says-fixed-of-a-regression-behind-a-flaky-test.md) | `retry` missed a regression behind a flaky test | searches | false pass | fixed |
| [retry-says-fixed-of-a-shrunk-written-fault-beside-a-drawn-one](retry-says-fixed-of-a-shrunk-written-fault-beside-a-drawn-one.md) | `retry` says `fixed` of a shrunk written fault beside a drawn one | searches | false pass | fixed |
| [retry-says-fixed-of-half-a-fix-within-the-searchs-window](retry-says-fixed-of-half-a-fix-within-the-searchs-window.md) | `retry` said `fixed` of programs that it had seen fail | searches | false pass | fixed |
| [retry-says-fixed-of-runs-that-the-ledger-would-not-pass](retry-says-fixed-of-runs-that-the-ledger-would-not-pass.md) | `retry` says `fixed` of runs that the ledger would not pass | searches | false pass | fixed |
| [retry-says-fixed-though-a-later-written-fault-still-fails](retry-says-fixed-though-a-later-written-fault-still-fails.md) | `retry` said `fixed` though a later fault of the file still failed | searches | false pass | fixed |
| [retry-says-fixed-though-most-runs-fail-in-a-known-way-first](retry-says-fixed-though-most-runs-fail-in-a-known-way-first.md) | `retry` said `fixed` though most runs failed in a known way first | searches | false pass | fixed |
| [retry-says-fixed-when-shrink-dropped-the-drawn-faults](retry-says-fixed-when-shrink-dropped-the-drawn-faults.md) | `retry` says `fixed` when `shrink` has dropped the drawn faults | searches | false pass | fixed |
| [retry-says-fixed-when-shrink-dropped-the-written-fault](retry-says-fixed-when-shrink-dropped-the-written-fault.md) | `retry` said `fixed` when `shrink` had dropped the file's own fault | searches | false pass | fixed |
| [retry-takes-an-earlier-releases-replay-for-a-whole-plan](retry-takes-an-earlier-releases-replay-for-a-whole-plan.md) | `retry` takes a replay of 0ff946fc for a whole plan | searches | false pass | fixed |
| [retry-tries-only-the-first-branches](retry-tries-only-the-first-branches.md) | `retry` tried only the first branches | searches | false pass | fixed |
| [retry-turns-its-fault-on-a-replica-and-says-fixed](retry-turns-its-fault-on-a-replica-and-says-fixed.md) | `retry` turned its fault on a replica, and said `fixed` | searches | false pass | fixed |
| [search-drops-branches-with-leader](search-drops-branches-with-leader.md) | A search dropped its running branches with the leader | searches | false pass | narrowed |
| [search-forgets-branches-of-lost-host](search-forgets-branches-of-lost-host.md) | A search forgot the branches of a lost host | searches | false pass | fixed |
| [search-forgets-hung-boots](search-forgets-hung-boots.md) | A search exited 0 though boots were still spinning | searches | false pass | fixed |
| [search-passes-branches-that-ended-before-their-faults](search-passes-branches-that-ended-before-their-faults.md) | A search passed branches that ended before their faults | searches | false pass | fixed |
| [search-passes-branches-with-no-fault](search-passes-branches-with-no-fault.md) | A search counted branches that met no fault as passed | searches | false pass | fixed |
| [search-passes-though-a-check-never-ran](search-passes-though-a-check-never-ran.md) | A search passed with no word of a check that never ran | searches | false pass | fixed |
| [search-passes-unchecked-history](search-passes-unchecked-history.md) | A search counted unchecked branches as passed | searches | false pass | fixed |
| [shrink-turns-an-aimed-shutdown-into-a-power-loss](shrink-turns-an-aimed-shutdown-into-a-power-loss.md) | `shrink` turned an aimed shutdown into a power loss | searches | wrong answer | fixed |
| [sweep-exits-0-with-no-branch-passed](sweep-exits-0-with-no-branch-passed.md) | A sweep exited 0 though no branch had all its faults | searches | false pass | fixed |
| [sweep-heals-the-files-aimed-partition](sweep-heals-the-files-aimed-partition.md) | A sweep healed the file's aimed partition | searches | false pass | fixed |
| [sweep-kills-the-member-that-owes-an-undo](sweep-kills-the-member-that-owes-an-undo.md) | A sweep killed the member that owed an `undo` | searches | wrong answer | fixed |
| [sweep-passes-though-no-fault-acted](sweep-passes-though-no-fault-acted.md) | A sweep passed though none of its faults had acted | searches | false pass | fixed |
| [sweep-with-pick-draws-a-fault-that-is-refused](sweep-with-pick-draws-a-fault-that-is-refused.md) | A sweep with `pick` drew a fault that was refused | searches | wrong answer | fixed |
| [sweep-with-pick-exits-0-though-a-process-or-port-never-acted](sweep-with-pick-exits-0-though-a-process-or-port-never-acted.md) | A sweep with `pick` passed though a process or a port never acted | searches | false pass | fixed |
| [untested-misses-sweeps-after-the-first-thousand](untested-misses-sweeps-after-the-first-thousand.md) | The API missed an untested sweep after a batch's first 1,000 episodes | searches | false pass | fixed |
| [retry-says-fixed-though-its-moved-faults-were-cut-off](retry-says-fixed-though-its-moved-faults-were-cut-off.md) | A retry said `fixed` though its moved faults were cut off | searches | false pass | fixed |
| [collected-branch-has-no-whole-plan](collected-branch-has-no-whole-plan.md) | A collected branch that failed before its fork has no whole plan | searches | wrong answer | fixed |
| [go-tests-log-line-is-a-failure-that-spoils-retry](go-tests-log-line-is-a-failure-that-spoils-retry.md) | A Go test's log line made `retry` say `still_fails` of a true fix | searches | wrong answer | fixed |
| [retry-and-why-give-up-on-a-member-that-starts-late](retry-and-why-give-up-on-a-member-that-starts-late.md) | `retry` and `why` gave up on a member that starts late | searches | wrong answer | fixed |
| [retry-drops-the-relaunch-after-a-signal](retry-drops-the-relaunch-after-a-signal.md) | `retry` dropped the `relaunch` after a signal | searches | wrong answer | fixed |
| [retry-fails-a-true-fix-that-takes-longer](retry-fails-a-true-fix-that-takes-longer.md) | `retry` failed a true fix that takes longer | searches | wrong answer | fixed |
| [retry-judges-runs-with-half-the-faults](retry-judges-runs-with-half-the-faults.md) | `retry` counted the failure of a run that had only the first faults | searches | wrong answer | fixed |
| [retry-misjudges-a-fix-beside-a-known-failed-test](retry-misjudges-a-fix-beside-a-known-failed-test.md) | `retry` could not confirm a fix beside a known failed test | searches | wrong answer | fixed |
| [retry-moves-faults-past-a-finish](retry-moves-faults-past-a-finish.md) | `retry` said `still_fails` of a correct program whose sweep had `finish` | searches | wrong answer | fixed |
| [retry-never-undoes-a-trunks-later-fault](retry-never-undoes-a-trunks-later-fault.md) | `retry` never undoes a trunk's later fault | searches | wrong answer | fixed |
| [retry-of-a-failure-before-the-fork-never-heals](retry-of-a-failure-before-the-fork-never-heals.md) | `retry` of a failure before the fork never heals | searches | wrong answer | fixed |
| [retry-of-an-earlier-failure-with-an-idle-disk-fault-has-no-verdict](retry-of-an-earlier-failure-with-an-idle-disk-fault-has-no-verdict.md) | A retry of an earlier release's failure with an idle disk fault has no verdict | searches | wrong answer | fixed |
| [retry-runs-a-trunks-faults-without-their-branch](retry-runs-a-trunks-faults-without-their-branch.md) | `retry` ran a trunk's faults without their branch | searches | wrong answer | fixed |
| [retry-shifts-a-fault-before-its-sweeps-gap](retry-shifts-a-fault-before-its-sweeps-gap.md) | `retry` shifted a fault before its sweep's `gap` | searches | wrong answer | fixed |
| [retry-tears-a-zones-fault-across-zones](retry-tears-a-zones-fault-across-zones.md) | `retry` tore a zone's fault across zones | searches | wrong answer | fixed |
| [search-by-zone-sees-only-a-zones-first-member](search-by-zone-sees-only-a-zones-first-member.md) | A search by zone saw only each zone's first member | searches | wrong answer | fixed |
| [search-draws-its-faults-into-a-quiet-spell](search-draws-its-faults-into-a-quiet-spell.md) | A search drew its faults into a quiet spell | searches | wrong answer | fixed |
| [search-fails-killed-verdict-member](search-fails-killed-verdict-member.md) | A search failed a right program as "killed and not restarted" | searches | wrong answer | fixed |
| [search-from-set-up-forgets-its-faults](search-from-set-up-forgets-its-faults.md) | A search that counted from set-up forgot its faults | searches | wrong answer | fixed |
| [shrink-drops-a-heal-and-gives-a-failure-of-any-program](shrink-drops-a-heal-and-gives-a-failure-of-any-program.md) | `shrink` dropped the `heal` of a partition that it kept | searches | wrong answer | fixed |
| [shrink-gives-another-failure](shrink-gives-another-failure.md) | `shrink` exited 0 with another failure | searches | wrong answer | fixed |
| [shrink-turns-a-shutdown-into-a-power-loss](shrink-turns-a-shutdown-into-a-power-loss.md) | `shrink` turned a shutdown into a power loss | searches | wrong answer | fixed |
| [shrunk-fault-before-fork-at](shrunk-fault-before-fork-at.md) | Shrinking moved a fault before `fork_at` | searches | wrong answer | fixed |
| [steered-failure-comes-back-only-in-a-replay](steered-failure-comes-back-only-in-a-replay.md) | A steered failure comes back only in a replay | searches | wrong answer | fixed |
| [why-blames-a-harmless-partition](why-blames-a-harmless-partition.md) | `why` blamed a harmless partition | searches | wrong answer | fixed |
| [why-counts-an-unchecked-fork-as-a-pass](why-counts-an-unchecked-fork-as-a-pass.md) | `why` counted a fork whose checks were not made as one that did not fail | searches | wrong answer | fixed |
| [why-examines-the-muted-test-and-not-the-finding](why-examines-the-muted-test-and-not-the-finding.md) | `why` examined a muted test, and not the finding | searches | wrong answer | fixed |
| [why-refuses-every-timeout](why-refuses-every-timeout.md) | `why` refused every timeout | searches | wrong answer | fixed |
| [search-replays-a-branch-with-another-branchs-randomness](search-replays-a-branch-with-another-branchs-randomness.md) | A search replayed a branch with another branch's randomness | searches | wrong answer | fixed |
| [search-shrinks-away-the-fault-that-the-test-is-about](search-shrinks-away-the-fault-that-the-test-is-about.md) | A search shrank away the fault that the test was about | searches | wrong answer | fixed |
| [retry-drops-later-written-faults-and-fails-a-test-that-awaits-them](retry-drops-later-written-faults-and-fails-a-test-that-awaits-them.md) | A retry dropped later written faults, and failed a test that awaited them | searches | wrong answer | fixed |
| [retry-fails-a-true-fix-whose-certificate-is-newer-than-the-failure](retry-fails-a-true-fix-whose-certificate-is-newer-than-the-failure.md) | A retry failed a true fix whose certificate was newer than the failure | searches | wrong answer | fixed |
| [retry-cuts-off-a-true-fix-of-a-failure-that-came-early](retry-cuts-off-a-true-fix-of-a-failure-that-came-early.md) | A retry cut off a true fix of a failure that came early | searches | wrong answer | fixed |
| [collect-of-an-ended-search-waits-for-a-host](collect-of-an-ended-search-waits-for-a-host.md) | `collect` of an ended search waited for a host | searches | hang | fixed |
| [search-awaiting-output-blocks-submissions](search-awaiting-output-blocks-submissions.md) | A search that waited for a run's output could block every submission | searches | hang | fixed |
| [shrinking-many-faults-exhausts-the-controller](shrinking-many-faults-exhausts-the-controller.md) | Shrinking 2,000 faults exhausted the controller | searches | hang | fixed |
| [edge-is-lost-at-a-turns-end](edge-is-lost-at-a-turns-end.md) | An edge was lost at a turn's end | searches | lesser | fixed |
| [retry-out-of-time-blames-the-old-programs](retry-out-of-time-blames-the-old-programs.md) | A retry that ran out of time blamed the old programs | searches | lesser | fixed |
| [retry-out-of-time-still-blames-the-old-programs](retry-out-of-time-still-blames-the-old-programs.md) | A retry that runs out of time still blames the old programs | searches | lesser | fixed |
| [seeded-search-takes-other-steps-each-time](seeded-search-takes-other-steps-each-time.md) | A seeded search took other steps each time | searches | lesser | fixed |
| [shrink-keeps-a-fault-that-only-moves-a-moment](shrink-keeps-a-fault-that-only-moves-a-moment.md) | `shrink` kept a fault that only moved a moment | searches | lesser | fixed |
| [sweep-does-not-name-spared](sweep-does-not-name-spared.md) | A sweep or a search did not name `spared` | searches | lesser | fixed |
| [search-points-to-reasons-that-it-does-not-keep](search-points-to-reasons-that-it-does-not-keep.md) | A search pointed to reasons that it did not keep | searches | lesser | fixed |

## Causes and JUnit

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [junit-drops-the-tests-of-a-driver-that-did-not-exit](junit-drops-the-tests-of-a-driver-that-did-not-exit.md) | JUnit dropped the tests of a driver that had not exited | causes | false pass | fixed |
| [junit-is-stale-or-missing](junit-is-stale-or-missing.md) | A failed command left an earlier green JUnit file, or none | causes | false pass | fixed |
| [junit-leaves-out-go-tests-that-failed](junit-leaves-out-go-tests-that-failed.md) | JUnit left out Go tests that failed | causes | false pass | fixed |
| [all-checks-of-a-jest-test-are-one-cause](all-checks-of-a-jest-test-are-one-cause.md) | All checks of a Jest test were one cause | causes | wrong answer | fixed |
| [buffered-output-hides-a-c-drivers-complaint](buffered-output-hides-a-c-drivers-complaint.md) | A C driver's buffered output hid its `errx` message | causes | wrong answer | fixed |
| [every-failed-command-of-a-python-driver-is-one-cause](every-failed-command-of-a-python-driver-is-one-cause.md) | Every failed command of a Python driver was one cause | causes | wrong answer | fixed |
| [failure-of-a-go-test-is-lost-behind-its-subtest](failure-of-a-go-test-is-lost-behind-its-subtest.md) | A Go test's own failure was lost behind its subtest's | causes | wrong answer | fixed |
| [folder-of-a-batchs-name-hides-its-failures](folder-of-a-batchs-name-hides-its-failures.md) | A folder of a batch's name hid the batch's failures | causes | wrong answer | fixed |
| [go-failure-is-named-by-a-later-pass](go-failure-is-named-by-a-later-pass.md) | A Go failure was named by a later pass's log line | causes | wrong answer | fixed |
| [go-test-that-prints-pass-never-ends](go-test-that-prints-pass-never-ends.md) | A Go test that printed PASS was said never to have ended | causes | wrong answer | fixed |
| [go-tests-of-one-name-in-two-packages-are-merged](go-tests-of-one-name-in-two-packages-are-merged.md) | Go tests of one name in two packages were one failure | causes | wrong answer | fixed |
| [guest-output-breaks-junit](guest-output-breaks-junit.md) | A guest's U+FFFF made the JUnit file invalid | causes | wrong answer | fixed |
| [harmless-exception-merges-failures](harmless-exception-merges-failures.md) | Another thread's harmless exception merges two failures | causes | wrong answer | fixed |
| [junit-fails-a-go-test-of-an-episode-that-passed](junit-fails-a-go-test-of-an-episode-that-passed.md) | JUnit failed a Go test of an episode that passed | causes | wrong answer | fixed |
| [junit-loses-a-failed-go-test-behind-64-mib-of-logs](junit-loses-a-failed-go-test-behind-64-mib-of-logs.md) | JUnit lost a failed Go test behind 64 MiB of logs | causes | wrong answer | fixed |
| [known-failed-test-hides-a-drivers-later-exception](known-failed-test-hides-a-drivers-later-exception.md) | A known failed test hid a driver's later exception | causes | wrong answer | fixed |
| [middle-exception-of-a-chain-is-dropped](middle-exception-of-a-chain-is-dropped.md) | The middle exception of a chain was dropped | causes | wrong answer | fixed |
| [old-junit-file-behind-a-link-is-the-cause](old-junit-file-behind-a-link-is-the-cause.md) | An old JUnit file behind a link is the cause | causes | wrong answer | fixed |
| [other-assert-of-an-edited-driver-is-not-new](other-assert-of-an-edited-driver-is-not-new.md) | Another bare assertion of an edited program is not new | causes | wrong answer | fixed |
| [other-assert-of-an-unchanged-driver-is-not-new](other-assert-of-an-unchanged-driver-is-not-new.md) | Another bare assertion of one file was not new | causes | wrong answer | fixed |
| [pytest-tests-of-one-name-in-two-files-are-merged](pytest-tests-of-one-name-in-two-files-are-merged.md) | Two pytest tests of one name were one failure | causes | wrong answer | fixed |
| [pytests-subtests-hide-behind-each-other](pytests-subtests-hide-behind-each-other.md) | pytest's subtests hid behind each other | causes | wrong answer | fixed |
| [redis-crashes-and-long-messages-are-one-cause](redis-crashes-and-long-messages-are-one-cause.md) | Crashes of Redis, and messages of several lines, were one cause | causes | wrong answer | fixed |
| [search-merges-go-test-failures](search-merges-go-test-failures.md) | A search took all failing Go tests for one failure | causes | wrong answer | fixed |
| [searchs-failure-is-new-every-night](searchs-failure-is-new-every-night.md) | A search's failure was new every night | causes | wrong answer | fixed |
| [second-bare-assertion-is-not-new-after-an-edit](second-bare-assertion-is-not-new-after-an-edit.md) | One moved line stood for any number of new failures | causes | wrong answer | fixed |
| [stale-junit-file-is-the-cause](stale-junit-file-is-the-cause.md) | A stale JUnit file is the cause | causes | wrong answer | fixed |
| [timeouts-of-one-member-are-one-cause](timeouts-of-one-member-are-one-cause.md) | All timeouts of one member are one cause | causes | wrong answer | fixed |
| [todo-test-of-node-is-a-failure](todo-test-of-node-is-a-failure.md) | A todo test of Node.js was a failure | causes | wrong answer | fixed |
| [wrapped-exceptions-are-one-cause](wrapped-exceptions-are-one-cause.md) | Wrapped exceptions were one cause | causes | wrong answer | fixed |
| [brief-pass-has-no-tests-name](brief-pass-has-no-tests-name.md) | With `--brief`, a test that passed had no name | causes | lesser | fixed |
| [failed-test-command-is-two-findings](failed-test-command-is-two-findings.md) | A failed test command was two findings | causes | lesser | fixed |
| [farewell-line-splits-one-cause](farewell-line-splits-one-cause.md) | A farewell that only sometimes came split one cause | causes | lesser | fixed |
| [latin-1-junit-file-loses-its-names](latin-1-junit-file-loses-its-names.md) | A JUnit file in ISO-8859-1 lost names with accents | causes | lesser | fixed |
| [one-hang-is-fifty-findings](one-hang-is-fifty-findings.md) | One hang was fifty findings | causes | lesser | fixed |
| [small-slips-in-causes-and-junit](small-slips-in-causes-and-junit.md) | Five small slips in causes and JUnit | causes | lesser | fixed |

## Forks and replays

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [kept-trunk-flattens-file-times](kept-trunk-flattens-file-times.md) | On a kept trunk, a late member's new files all had one time | replays | false pass | fixed |
| [kept-trunk-on-a-cleaned-root-folder-passes](kept-trunk-on-a-cleaned-root-folder-passes.md) | A kept trunk on a cleaned root folder goes on serving | replays | false pass | fixed |
| [packaged-agent-unit-serves-stale-trunks](packaged-agent-unit-serves-stale-trunks.md) | Under the packaged unit, no host file was ever seen to change | replays | false pass | fixed |
| [paused-replay-hides-a-late-difference](paused-replay-hides-a-late-difference.md) | A paused replay hid a late difference | replays | false pass | fixed |
| [replay-on-another-cpu-guesses-its-place](replay-on-another-cpu-guesses-its-place.md) | A replay on a CPU with other vector registers guessed its places, and did not say so | replays | false pass | fixed |
| [replay-passes-another-failure](replay-passes-another-failure.md) | A replay that broke another assertion counted as exact | replays | false pass | fixed |
| [shared-boot-keeps-another-episodes-start-time](shared-boot-keeps-another-episodes-start-time.md) | Episodes that shared a boot were judged by the first one's `start` | replays | false pass | fixed |
| [trunk-of-a-shorter-limit-hides-a-crash-loop](trunk-of-a-shorter-limit-hides-a-crash-loop.md) | A trunk from a shorter `limit` hid a crash loop | replays | false pass | fixed |
| [a-kept-trunk-had-an-old-tests-assertions](a-kept-trunk-had-an-old-tests-assertions.md) | A kept trunk listed the assertions of an earlier episode's test | replays | wrong answer | fixed |
| [branch-toml-runs-another-command](branch-toml-runs-another-command.md) | `branch.toml` ran another command than its branch | replays | wrong answer | fixed |
| [branch-with-many-faults-cannot-be-replayed](branch-with-many-faults-cannot-be-replayed.md) | A branch with many faults could not be replayed | replays | wrong answer | fixed |
| [branches-draw-the-same-ports](branches-draw-the-same-ports.md) | Every branch drew the same ports | replays | wrong answer | fixed |
| [code-that-reads-itself-spoils-replay](code-that-reads-itself-spoils-replay.md) | Code that read itself saw a replay's patch | replays | wrong answer | fixed |
| [cp-of-a-frozen-member-changes-the-run](cp-of-a-frozen-member-changes-the-run.md) | `cp` of a frozen member changed the run | replays | wrong answer | fixed |
| [flood-to-frozen-member-spoils-replay](flood-to-frozen-member-spoils-replay.md) | A flood to a frozen member spoiled replays | replays | wrong answer | fixed |
| [folded-mappings-spoil-replay](folded-mappings-spoil-replay.md) | A loop among folded mappings did not replay | replays | wrong answer | fixed |
| [fork-forgets-pages-that-were-only-read](fork-forgets-pages-that-were-only-read.md) | A fork forgets pages that were only read | replays | wrong answer | fixed |
| [fork-parts-folded-pages](fork-parts-folded-pages.md) | A fork took free memory from relatives with 70,000 mappings | replays | wrong answer | fixed |
| [fork-refused-after-child-was-reaped](fork-refused-after-child-was-reaped.md) | Near the process limit, `EAGAIN` depended on the host | replays | wrong answer | fixed |
| [free-kubeadm-boots-differ](free-kubeadm-boots-differ.md) | With free computing, one seed gave each kubeadm boot another digest | replays | wrong answer | fixed |
| [full-recording-bars-a-replay-of-its-start](full-recording-bars-a-replay-of-its-start.md) | A full recording barred a replay of its start | replays | wrong answer | fixed |
| [handled-segv-after-a-fork-spoils-replay](handled-segv-after-a-fork-spoils-replay.md) | A handled `SIGSEGV` after a fork spoiled its replay | replays | wrong answer | fixed |
| [kept-trunk-bars-replay-after-edit](kept-trunk-bars-replay-after-edit.md) | An edit while a trunk was kept barred the next run's replay | replays | wrong answer | fixed |
| [kept-trunk-has-an-old-date](kept-trunk-has-an-old-date.md) | A kept trunk's old date made a new certificate not yet valid | replays | wrong answer | fixed |
| [kept-trunk-misses-stores-through-a-mapping](kept-trunk-misses-stores-through-a-mapping.md) | A kept trunk outlived a store through a mapping to a host's file | replays | wrong answer | fixed |
| [lock-holder-differs-in-replay](lock-holder-differs-in-replay.md) | Which holder of a lock was met first differed in a replay | replays | wrong answer | fixed |
| [locked-mapping-is-joined-only-in-a-branch](locked-mapping-is-joined-only-in-a-branch.md) | A mapping that had been partly locked was joined only in a branch | replays | wrong answer | fixed |
| [long-branch-name-cannot-be-replayed](long-branch-name-cannot-be-replayed.md) | A branch with a long name could not be replayed, shrunk or run alone | replays | wrong answer | fixed |
| [loop-over-an-uncached-mapping-does-not-replay](loop-over-an-uncached-mapping-does-not-replay.md) | A loop over an uncached mapping did not replay | replays | wrong answer | fixed |
| [loop-that-reads-itself-and-calls-out-spoils-replay](loop-that-reads-itself-and-calls-out-spoils-replay.md) | A loop that reads itself, calls other pages and cannot be undone spoils its replay | replays | wrong answer | fixed |
| [mended-link-spoils-replay](mended-link-spoils-replay.md) | A link that was faulted, mended and faulted again spoiled replays | replays | wrong answer | fixed |
| [rdrand-after-a-self-check-spoils-replay-silently](rdrand-after-a-self-check-spoils-replay-silently.md) | `rdrand` in a file whose marks were taken back spoils a replay, and the report does not say so | replays | wrong answer | fixed |
| [rdrand-beside-aes-spoils-replay-silently](rdrand-beside-aes-spoils-replay-silently.md) | `rdrand` in a file with AES instructions spoiled a replay, and the report did not say so | replays | wrong answer | fixed |
| [rdrand-in-go-assembly-spoils-replay-silently](rdrand-in-go-assembly-spoils-replay-silently.md) | `rdrand` in Go assembly spoiled a replay, and the report did not say so | replays | wrong answer | fixed |
| [recordings-of-one-cluster-at-once-failed](recordings-of-one-cluster-at-once-failed.md) | Recordings and saves of one cluster failed if they were asked for at once | replays | wrong answer | fixed |
| [replay-differs-on-lsl](replay-differs-on-lsl.md) | `lsl` spoiled a replay | replays | wrong answer | fixed |
| [replay-goes-back-without-its-memory](replay-goes-back-without-its-memory.md) | Past 10,000 mappings, a replay went back to a visit without its memory | replays | wrong answer | fixed |
| [replay-misses-files-looked-for](replay-misses-files-looked-for.md) | Paths that were only looked for were not recorded | replays | wrong answer | fixed |
| [replay-of-a-busy-loop-often-differs](replay-of-a-busy-loop-often-differs.md) | About one replay in ten of a plain C loop gave up before its place | replays | wrong answer | fixed |
| [replay-of-a-passing-sweep-exits-1](replay-of-a-passing-sweep-exits-1.md) | The replay of a sweep that passed exited with 1 | replays | wrong answer | fixed |
| [replay-of-an-episode-removed-as-it-starts-differs](replay-of-an-episode-removed-as-it-starts-differs.md) | The replay of an episode that was removed as it started differs | replays | wrong answer | fixed |
| [replay-panics-beside-reserved-addresses](replay-panics-beside-reserved-addresses.md) | A replay panicked if its shadow lay in reserved addresses | replays | wrong answer | fixed |
| [replay-x87-pointer](replay-x87-pointer.md) | Saving the x87 state spoiled a replay on AMD | replays | wrong answer | fixed |
| [replayable-after-host-file-goes](replayable-after-host-file-goes.md) | A run whose host file went or was swapped was called replayable | replays | wrong answer | fixed |
| [results-hold-edited-image](results-hold-edited-image.md) | An image that was edited in mid-run was saved as edited | replays | wrong answer | fixed |
| [self-check-through-a-pointer-spoils-replay](self-check-through-a-pointer-spoils-replay.md) | A self-check that called through a pointer spoiled a replay | replays | wrong answer | fixed |
| [slack-branches-do-not-replay](slack-branches-do-not-replay.md) | In slack mode a fork changed its source | replays | wrong answer | fixed |
| [slow-fork-reports-wrong-clock](slow-fork-reports-wrong-clock.md) | A slow fork replied with a clock ahead of its copy's | replays | wrong answer | fixed |
| [store-just-after-a-first-reading-leaves-a-trunk-stale](store-just-after-a-first-reading-leaves-a-trunk-stale.md) | A store just after a guest's first reading left a kept trunk stale | replays | wrong answer | fixed |
| [undone-burst-leaves-a-deeper-stack](undone-burst-leaves-a-deeper-stack.md) | A burst that a replay undid left the stack deeper | replays | wrong answer | fixed |
| [unrelated-install-spoils-replay](unrelated-install-spoils-replay.md) | Installing an unused library, user or module lost a replay | replays | wrong answer | fixed |
| [replay-of-another-version-waits-for-a-drained-host](replay-of-another-version-waits-for-a-drained-host.md) | A replay of another version waited for a drained host | replays | hang | fixed |
| [cheap-trunk-restores-slower-than-it-boots](cheap-trunk-restores-slower-than-it-boots.md) | A cheap trunk is restored more slowly than it boots | replays | slow | fixed |
| [forks-copy-the-zeroes-of-huge-pages](forks-copy-the-zeroes-of-huge-pages.md) | Each fork took 2 MiB more for each busy member | replays | slow | fixed |
| [replaced-late-member-takes-a-turn](replaced-late-member-takes-a-turn.md) | A kept trunk's dropped guest took its replacement's turn | replays | slow | fixed |
| [replay-of-a-loop-that-writes-much-is-nine-times-slower](replay-of-a-loop-that-writes-much-is-nine-times-slower.md) | A loop that wrote over 32 MiB replayed nine times slower | replays | slow | fixed |
| [replay-of-code-across-a-page-end-takes-minutes](replay-of-code-across-a-page-end-takes-minutes.md) | A replay of code across a page's end took minutes | replays | slow | fixed |
| [sanitized-program-replays-a-hundred-times-slower](sanitized-program-replays-a-hundred-times-slower.md) | A program under AddressSanitizer replayed a hundred times slower | replays | slow | fixed |
| [chains-of-saves-seem-not-to-end](chains-of-saves-seem-not-to-end.md) | Two chains of 42 saves had not ended after 100 s | replays | lesser | not reproduced |
| [replay-from-a-snapshot-lacks-core-files](replay-from-a-snapshot-lacks-core-files.md) | A replay that began at a snapshot lacked the earlier core files | replays | lesser | fixed |

## Time and scheduling

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [java-race-shows-less-often](java-race-shows-less-often.md) | Java's race showed in a tenth fewer runs than at 4f9a60a0 | time | false pass | fixed |
| [large-heap-beats-its-time-out](large-heap-beats-its-time-out.md) | With a large heap, a task beat its time-out | time | false pass | narrowed |
| [race-window-with-no-counted-call-shows-less](race-window-with-no-counted-call-shows-less.md) | In a large program, a race window with no counted call may show less often | time | false pass | not changed |
| [timer-is-late-after-a-large-file-is-removed](timer-is-late-after-a-large-file-is-removed.md) | A timer was late after a large file was removed | time | wrong answer | fixed |
| [checkpoint-makes-a-job-miss-its-deadline](checkpoint-makes-a-job-miss-its-deadline.md) | A checkpoint made a job miss its deadline | time | wrong answer | fixed |
| [move-makes-a-job-miss-its-deadline](move-makes-a-job-miss-its-deadline.md) | A move made a job miss its deadline | time | wrong answer | fixed |
| [fork-is-slow-for-good-after-many-files-are-removed](fork-is-slow-for-good-after-many-files-are-removed.md) | `fork` was slow for good after many files were removed | time | wrong answer | fixed |
| [bound-threads-make-up-for-their-past](bound-threads-make-up-for-their-past.md) | Threads that were bound to a CPU made up for their past | time | wrong answer | fixed |
| [busy-time-in-proc-stat-goes-back-when-a-process-ends](busy-time-in-proc-stat-goes-back-when-a-process-ends.md) | The busy time in `/proc/stat` went back when a process ended | time | wrong answer | fixed |
| [cpu-timer-signals-the-sleeping-thread](cpu-timer-signals-the-sleeping-thread.md) | A CPU timer's signal went to a sleeping thread | time | wrong answer | fixed |
| [end-of-a-pipe-waits-for-a-nicer-reader](end-of-a-pipe-waits-for-a-nicer-reader.md) | A pipe's end waited for a nicer reader | time | wrong answer | fixed |
| [ended-charge-passes-as-busy](ended-charge-passes-as-busy.md) | Idle time after a fault passed as busy, with no warp on record | time | wrong answer | fixed |
| [even-clock-stops-fips-programs](even-clock-stops-fips-programs.md) | Go in FIPS mode panicked, since the clock's steps never varied | time | wrong answer | fixed |
| [first-name-of-a-large-folder-costs-all](first-name-of-a-large-folder-costs-all.md) | Reading a folder's first names was charged for all of them | time | wrong answer | fixed |
| [flood-stalls-member-long-after-it-ends](flood-stalls-member-long-after-it-ends.md) | A flood stalled a member's programs long after it had ended | time | wrong answer | fixed |
| [fork-charges-copied-pages](fork-charges-copied-pages.md) | After a fork, the host's page copies were charged | time | wrong answer | fixed |
| [group-of-tickers-takes-its-siblings-share](group-of-tickers-takes-its-siblings-share.md) | A group of many tickers took its sibling's share | time | wrong answer | fixed |
| [group-on-another-cpu-cancels-weights](group-on-another-cpu-cancels-weights.md) | A group on another CPU cancelled the weights of the rest | time | wrong answer | fixed |
| [group-on-two-cpus-outweighs-a-heavier](group-on-two-cpus-outweighs-a-heavier.md) | A group that had a CPU to itself got too much of another | time | wrong answer | fixed |
| [group-on-two-cpus-starves-its-sibling](group-on-two-cpus-starves-its-sibling.md) | A group on two CPUs starved its sibling | time | wrong answer | fixed |
| [idle-threads-slow-every-signal](idle-threads-slow-every-signal.md) | A signal was charged for every thread of its process | time | wrong answer | fixed |
| [idle-time-in-proc-stat-goes-back](idle-time-in-proc-stat-goes-back.md) | The idle time in `/proc/stat` goes back | time | wrong answer | fixed |
| [lanes-change-what-guests-see](lanes-change-what-guests-see.md) | A host's idle cores changed how long work read, and how often races showed | time | wrong answer | fixed |
| [lanes-excuse-work-after-timers](lanes-excuse-work-after-timers.md) | In lanes, work after a timer was left off the clock | time | wrong answer | fixed |
| [light-group-is-starved-for-its-past](light-group-is-starved-for-its-past.md) | A control group that only ticked was starved for its past | time | wrong answer | fixed |
| [light-group-lets-nappers-stall-their-own](light-group-lets-nappers-stall-their-own.md) | A light group let nappers stall the threads of their own group | time | wrong answer | fixed |
| [light-group-takes-a-heavy-groups-cpus](light-group-takes-a-heavy-groups-cpus.md) | With several CPUs, a light group took a heavy group's | time | wrong answer | fixed |
| [nappers-in-a-control-group-take-seconds](nappers-in-a-control-group-take-seconds.md) | In a control group, many nappers took seconds | time | wrong answer | fixed |
| [napping-threads-ignore-niceness](napping-threads-ignore-niceness.md) | Threads that napped took the CPU whatever their niceness or weight | time | wrong answer | fixed |
| [new-threads-starve-old-ones](new-threads-starve-old-ones.md) | Threads that each started the next kept older ones off the CPU | time | wrong answer | fixed |
| [niceness-counts-for-nothing-beside-a-group](niceness-counts-for-nothing-beside-a-group.md) | Niceness counted for nothing beside a control group | time | wrong answer | fixed |
| [one-event-wakes-every-idle-worker](one-event-wakes-every-idle-worker.md) | Each event woke every idle worker, and all of that was charged | time | wrong answer | fixed |
| [other-group-starves-a-nicer-thread](other-group-starves-a-nicer-thread.md) | Another group's waiting thread starved a nicer thread | time | wrong answer | fixed |
| [posix-timer-loses-its-phase](posix-timer-loses-its-phase.md) | A periodic absolute timer lost its phase | time | wrong answer | fixed |
| [preemption-exhausts-host-mappings](preemption-exhausts-host-mappings.md) | Preemption used up the host's mappings | time | wrong answer | fixed |
| [raised-weight-keeps-its-old-debt](raised-weight-keeps-its-old-debt.md) | A group or thread whose weight was raised kept the debt from its old weight | time | wrong answer | fixed |
| [rare-job-reads-as-no-time](rare-job-reads-as-no-time.md) | A rare job between two readings read as no time | time | wrong answer | fixed |
| [semaphore-among-other-waits-runs-side-by-side](semaphore-among-other-waits-runs-side-by-side.md) | Short jobs under a semaphore ran side by side if their threads also waited for something else | time | wrong answer | fixed |
| [shared-code-reads-the-hosts-counter](shared-code-reads-the-hosts-counter.md) | Code written into a shared, executable mapping read the host's counter | time | wrong answer | fixed |
| [signals-make-polling-work-free](signals-make-polling-work-free.md) | Signals made work that polls a flag free | time | wrong answer | fixed |
| [slew-runs-on-through-a-freeze](slew-runs-on-through-a-freeze.md) | A slew of 0.1 s ran on through a freeze, to 15 s | time | wrong answer | fixed |
| [stores-beside-generated-code-are-charged-for-hidden-faults](stores-beside-generated-code-are-charged-for-hidden-faults.md) | A program that wrote and ran generated code by turns read 40 times too long | time | wrong answer | fixed |
| [thawed-member-stalls-for-seconds](thawed-member-stalls-for-seconds.md) | A thawed member stalled for seconds | time | wrong answer | fixed |
| [throttle-outlasts-its-end](throttle-outlasts-its-end.md) | A throttle outlasted its end | time | wrong answer | fixed |
| [time-daemon-cannot-slew](time-daemon-cannot-slew.md) | A time daemon could not slew the date | time | wrong answer | fixed |
| [timers-of-a-frozen-member-disagree-about-its-date](timers-of-a-frozen-member-disagree-about-its-date.md) | A frozen member's timers for one date disagreed | time | wrong answer | fixed |
| [toggled-code-runs-twenty-times-slower](toggled-code-runs-twenty-times-slower.md) | Code whose protection was toggled was charged twenty times over | time | wrong answer | fixed |
| [warp-passes-flush-after-freeze](warp-passes-flush-after-freeze.md) | After a freeze, warps passed a flush that was in flight | time | wrong answer | fixed |
| [work-after-timers-is-free](work-after-timers-is-free.md) | Work after a timer was free | time | wrong answer | fixed |
| [work-between-spins-is-left-off-the-clock](work-between-spins-is-left-off-the-clock.md) | Work between two spins was left off the clock | time | wrong answer | fixed |
| [work-on-an-idle-cpu-makes-a-nice-timer-late](work-on-an-idle-cpu-makes-a-nice-timer-late.md) | Work on an idle CPU made a nice thread's timer late | time | wrong answer | fixed |
| [free-computing-hangs-a-calibration-loop](free-computing-hangs-a-calibration-loop.md) | Free computing hangs a calibration loop | time | hang | fixed |
| [go-loop-is-never-preempted](go-loop-is-never-preempted.md) | Go could never preempt some loops | time | hang | fixed |
| [stepping-slows-every-warp](stepping-slows-every-warp.md) | Each `resume --until` left a stop on the schedule | time | slow | fixed |
| [frequent-adjtimex-undoes-a-small-correction](frequent-adjtimex-undoes-a-small-correction.md) | Frequent calls of `adjtimex` undid a small correction | time | lesser | fixed |
| [transit-is-counted-as-short-gaps](transit-is-counted-as-short-gaps.md) | Over half of packets' flights were reported as short gaps | time | lesser | fixed |

## Guests' memory

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [branches-escape-memory-cap](branches-escape-memory-cap.md) | Forked branches passed over their memory cap | memory | false pass | fixed |
| [cgroup-misses-pages-copied-after-fork](cgroup-misses-pages-copied-after-fork.md) | A control group missed pages that were copied after a fork | memory | false pass | fixed |
| [cgroup-misses-private-file-pages](cgroup-misses-private-file-pages.md) | A control group missed the private pages of files | memory | false pass | fixed |
| [grown-shared-memory-has-no-end](grown-shared-memory-has-no-end.md) | Anonymous shared memory grew with its mapping | memory | false pass | fixed |
| [large-reservation-escapes-memory-cap](large-reservation-escapes-memory-cap.md) | Copies in a vast reservation escaped the memory cap | memory | false pass | fixed |
| [member-stays-over-its-memory-while-it-idles](member-stays-over-its-memory-while-it-idles.md) | A member stays over its memory while it idles | memory | false pass | fixed |
| [member-that-passes-its-memory-and-exits-passes](member-that-passes-its-memory-and-exits-passes.md) | A member that passes its memory and exits passes | memory | false pass | fixed |
| [memory-budget-passes-as-peak-reads-zero](memory-budget-passes-as-peak-reads-zero.md) | A memory budget passed, since a child's peak read zero | memory | false pass | fixed |
| [newcomer-is-killed-for-memory-in-the-servers-place](newcomer-is-killed-for-memory-in-the-servers-place.md) | A newcomer is killed for memory in the server's place | memory | false pass | fixed |
| [read-only-memory-is-not-counted](read-only-memory-is-not-counted.md) | Memory that was made read-only was not counted | memory | false pass | fixed |
| [shared-memory-escapes-memory-cap](shared-memory-escapes-memory-cap.md) | Anonymous shared memory escaped the memory cap | memory | false pass | fixed |
| [wild-stack-index-does-not-crash](wild-stack-index-does-not-crash.md) | A bad index into the stack landed in the guest kernel's heap | memory | false pass | fixed |
| [adjacent-mappings-crash-guest-kernel](adjacent-mappings-crash-guest-kernel.md) | Two adjacent mappings of one file panicked the guest kernel | memory | wrong answer | fixed |
| [bystander-that-computes-is-still-killed](bystander-that-computes-is-still-killed.md) | A process that computes is killed for a pool that it never touched | memory | wrong answer | fixed |
| [cgroup-blames-the-next-caller-for-a-calls-pages](cgroup-blames-the-next-caller-for-a-calls-pages.md) | A cgroup blamed whoever called next for the pages that a call took | memory | wrong answer | fixed |
| [cgroup-kills-for-pages-only-read](cgroup-kills-for-pages-only-read.md) | A control group killed for pages that were only read | memory | wrong answer | fixed |
| [clone-child-enlarges-its-parents-stack](clone-child-enlarges-its-parents-stack.md) | A `CLONE_VM` child's raised stack limit counted for its parent | memory | wrong answer | fixed |
| [conntrack-entries-escape-memory-cap](conntrack-entries-escape-memory-cap.md) | Conntrack's entries escaped the memory cap | memory | wrong answer | fixed |
| [copy-of-a-replay-stalls-above-memory-high](copy-of-a-replay-stalls-above-memory-high.md) | A copy of a replay stalled above `memory.high` | memory | wrong answer | fixed |
| [copy-that-kills-a-holder-of-memory-files-is-killed-too](copy-that-kills-a-holder-of-memory-files-is-killed-too.md) | A copy that kills a holder of memory files is killed too | memory | wrong answer | fixed |
| [failed-read-opens-a-prot-none-mapping](failed-read-opens-a-prot-none-mapping.md) | A failed read opened a `PROT_NONE` mapping | memory | wrong answer | fixed |
| [free-computing-counts-no-load-from-a-small-mapping](free-computing-counts-no-load-from-a-small-mapping.md) | With free computing, loads from a small mapping are in no figure | memory | wrong answer | fixed |
| [free-computing-counts-no-page-of-code](free-computing-counts-no-page-of-code.md) | With free computing, code was in no figure of memory | memory | wrong answer | fixed |
| [free-computing-counts-no-page-read-from-a-file](free-computing-counts-no-page-read-from-a-file.md) | With free computing, pages that were only read from a mapped file were in no figure | memory | wrong answer | fixed |
| [free-computing-keeps-discarded-file-pages-resident](free-computing-keeps-discarded-file-pages-resident.md) | With free computing, discarded pages of a file stayed resident | memory | wrong answer | fixed |
| [free-computing-misses-a-grown-mapping](free-computing-misses-a-grown-mapping.md) | With free computing, loads from a grown mapping were in no figure | memory | wrong answer | fixed |
| [free-computing-shows-a-stale-resident-size](free-computing-shows-a-stale-resident-size.md) | With free computing, a resident size was stale | memory | wrong answer | fixed |
| [idle-connections-get-server-killed-for-memory](idle-connections-get-server-killed-for-memory.md) | Idle connections kept their buffers, so a small server was killed for memory | memory | wrong answer | fixed |
| [kernel-tables-escape-memory-cap](kernel-tables-escape-memory-cap.md) | A program that grew its kernel's tables failed the cluster | memory | wrong answer | fixed |
| [killed-fallocate-leaves-its-cgroup-over-the-limit](killed-fallocate-leaves-its-cgroup-over-the-limit.md) | A killed `fallocate` left its cgroup over the limit | memory | wrong answer | fixed |
| [large-reservation-kills-forked-workers](large-reservation-kills-forked-workers.md) | A vast reservation got forked workers killed | memory | wrong answer | fixed |
| [late-kill-for-memory-takes-a-second-process](late-kill-for-memory-takes-a-second-process.md) | A late kill for memory took a second process | memory | wrong answer | fixed |
| [many-small-files-run-out-of-memory](many-small-files-run-out-of-memory.md) | Many small files gave a false kill for memory | memory | wrong answer | fixed |
| [memory-high-delays-only-the-first-growth](memory-high-delays-only-the-first-growth.md) | `memory.high` delayed only a process's first growth | memory | wrong answer | fixed |
| [memory-high-delays-whoever-calls-next](memory-high-delays-whoever-calls-next.md) | `memory.high` delays whoever calls next | memory | wrong answer | fixed |
| [memory-high-stalls-a-process-that-takes-no-memory](memory-high-stalls-a-process-that-takes-no-memory.md) | A lowered `memory.high` stalled a process that took no memory | memory | wrong answer | fixed |
| [memset-beside-a-waking-pool-outlives-memory-max](memset-beside-a-waking-pool-outlives-memory-max.md) | A `memset` beside a waking neighbour's pool outlived `memory.max` | memory | wrong answer | fixed |
| [mlock-takes-any-amount-of-the-hosts-memory](mlock-takes-any-amount-of-the-hosts-memory.md) | One `mlock` took any amount of the host's memory | memory | wrong answer | fixed |
| [one-memset-of-a-pool-still-kills-its-parent](one-memset-of-a-pool-still-kills-its-parent.md) | A large overshoot in shared memory still kills a bystander | memory | wrong answer | fixed |
| [out-of-memory-kills-the-wrong-process](out-of-memory-kills-the-wrong-process.md) | A small supervisor was killed for its worker's memory | memory | wrong answer | fixed |
| [overshoot-excuses-a-survivors-own-growth](overshoot-excuses-a-survivors-own-growth.md) | What a victim wrote within the cap was excused as overshoot | memory | wrong answer | fixed |
| [overwriting-given-file-runs-out-of-memory](overwriting-given-file-runs-out-of-memory.md) | Scattered overwrites of a given file gave a false kill for memory | memory | wrong answer | fixed |
| [paged-out-pages-stay](paged-out-pages-stay.md) | `MADV_PAGEOUT` left a file's pages resident and cached | memory | wrong answer | fixed |
| [pages-read-from-a-file-are-in-no-peak](pages-read-from-a-file-are-in-no-peak.md) | Pages that were only read from a mapped file were in no figure of memory | memory | wrong answer | fixed |
| [pieces-overflow-the-hosts-mappings](pieces-overflow-the-hosts-mappings.md) | The pieces of mapped files overflowed the host's mappings | memory | wrong answer | fixed |
| [populate-of-a-large-file-stops-short-and-says-done](populate-of-a-large-file-stops-short-and-says-done.md) | A call to populate a large file stopped short, and said that it was done | memory | wrong answer | fixed |
| [private-copy-is-overwritten-by-write](private-copy-is-overwritten-by-write.md) | A private page that was stored to was overwritten by a later `write` | memory | wrong answer | fixed |
| [private-mapping-differs-after-a-fork](private-mapping-differs-after-a-fork.md) | A private mapping once showed other data after a fork of the cluster | memory | wrong answer | not reproduced |
| [private-mapping-keeps-truncated-bytes](private-mapping-keeps-truncated-bytes.md) | A private mapping kept truncated bytes for good | memory | wrong answer | fixed |
| [private-mapping-misses-shared-stores](private-mapping-misses-shared-stores.md) | A private mapping missed stores through a shared one | memory | wrong answer | fixed |
| [raised-map-count-is-not-honoured](raised-map-count-is-not-honoured.md) | A raised `vm.max_map_count` was taken and not honoured | memory | wrong answer | fixed |
| [reading-mapped-holes-runs-out-of-memory](reading-mapped-holes-runs-out-of-memory.md) | Reading holes through a mapping gave a false kill for memory | memory | wrong answer | fixed |
| [refused-write-to-a-tmpfs-kills-for-memory](refused-write-to-a-tmpfs-kills-for-memory.md) | A refused write to a tmpfs kills for memory | memory | wrong answer | fixed |
| [rewriting-a-scattered-mapping-in-a-branch-kills-workers](rewriting-a-scattered-mapping-in-a-branch-kills-workers.md) | Rewriting the file under a scattered private mapping in a branch got workers killed | memory | wrong answer | fixed |
| [rewriting-a-scattered-private-mapping-kills-forked-workers](rewriting-a-scattered-private-mapping-kills-forked-workers.md) | Rewriting the file under a scattered private mapping got forked workers killed for memory | memory | wrong answer | fixed |
| [saving-a-private-mapping-kills-forked-workers](saving-a-private-mapping-kills-forked-workers.md) | Saving a private mapping to its file got forked workers killed for memory | memory | wrong answer | narrowed |
| [saving-a-scattered-private-mapping-kills-forked-workers](saving-a-scattered-private-mapping-kills-forked-workers.md) | Saving a scattered private mapping got forked workers killed for memory | memory | wrong answer | fixed |
| [scattered-shared-memory-is-slow](scattered-shared-memory-is-slow.md) | Scattered shared memory is slow | memory | wrong answer | fixed |
| [scattered-stores-slow-every-fork](scattered-stores-slow-every-fork.md) | Scattered stores to a mapped file slowed every `fork` | memory | wrong answer | fixed |
| [shared-mapping-counts-twice-in-cgroup](shared-mapping-counts-twice-in-cgroup.md) | A control group counted a split shared mapping twice | memory | wrong answer | fixed |
| [stack-outgrows-the-address-limit](stack-outgrows-the-address-limit.md) | The first stack's growth ignored other mappings under `RLIMIT_AS` | memory | wrong answer | fixed |
| [stack-that-was-only-read-is-taken-back](stack-that-was-only-read-is-taken-back.md) | Stack that a program had only read was taken back under `RLIMIT_AS` | memory | wrong answer | fixed |
| [stalled-readers-get-a-tcp-sender-killed-for-memory](stalled-readers-get-a-tcp-sender-killed-for-memory.md) | Stalled readers got a TCP sender killed for memory | memory | wrong answer | fixed |
| [tmpfs-file-counts-against-the-group-that-began-it](tmpfs-file-counts-against-the-group-that-began-it.md) | A tmpfs file counts against the group that began it | memory | wrong answer | fixed |
| [unused-stack-counts-against-address-limit](unused-stack-counts-against-address-limit.md) | The unused part of the first stack counted against `RLIMIT_AS` | memory | wrong answer | fixed |
| [vfork-child-enlarges-its-parents-stack](vfork-child-enlarges-its-parents-stack.md) | A `vfork` child's raised stack limit stayed with its parent | memory | wrong answer | fixed |
| [wild-write-fails-the-cluster](wild-write-fails-the-cluster.md) | A bad index into the stack failed the cluster | memory | wrong answer | fixed |
| [worker-that-memsets-a-pool-takes-its-parent-in-a-cgroup](worker-that-memsets-a-pool-takes-its-parent-in-a-cgroup.md) | In a cgroup, a worker's `memset` of a pool gets its parent killed too | memory | wrong answer | fixed |
| [write-to-tmpfs-beside-a-pool-kills-the-parent-too](write-to-tmpfs-beside-a-pool-kills-the-parent-too.md) | A `write` to a tmpfs past `memory.max` kills the writer's parent too | memory | wrong answer | fixed |
| [each-munmap-adds-up-all-mappings](each-munmap-adds-up-all-mappings.md) | Each `munmap` added up all of a process's mappings | memory | slow | fixed |
| [each-munmap-lists-every-mapped-file](each-munmap-lists-every-mapped-file.md) | Each `munmap` of a large file listed every mapped file | memory | slow | fixed |
| [each-reading-of-memory-lists-a-whole-mapped-database](each-reading-of-memory-lists-a-whole-mapped-database.md) | Each reading of memory listed a whole mapped database | memory | slow | fixed |
| [forked-workers-stall-a-member-in-real-time](forked-workers-stall-a-member-in-real-time.md) | A member with forked workers nearly hung in real time | memory | slow | fixed |

## Guests' disks

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [corrupt-makes-other-names-durable](corrupt-makes-other-names-durable.md) | `corrupt` made unrelated changes durable | disks | false pass | fixed |
| [file-that-began-in-files-never-meets-a-read-fault](file-that-began-in-files-never-meets-a-read-fault.md) | A file that began in `files` or an image never met a fault of reads | disks | false pass | fixed |
| [frozen-member-still-writes-back](frozen-member-still-writes-back.md) | A frozen member's disk still wrote back | disks | false pass | fixed |
| [mapped-loads-meet-no-disk-fault](mapped-loads-meet-no-disk-fault.md) | Loads through a mapping met no fault of the disk | disks | false pass | fixed |
| [slow-flush-of-a-path-saves-later-writes](slow-flush-of-a-path-saves-later-writes.md) | A flush under a stall or a slow path saved later writes | disks | false pass | fixed |
| [stalled-disk-saves-writes-during-a-large-copy](stalled-disk-saves-writes-during-a-large-copy.md) | A stalled disk wrote back during a large copy | disks | false pass | fixed |
| [mapped-stores-are-never-lost-after-a-large-write](mapped-stores-are-never-lost-after-a-large-write.md) | After a large write, stores through a mapping were never lost | disks | false pass | narrowed |
| [full-path-takes-stores-through-a-mapping](full-path-takes-stores-through-a-mapping.md) | A full path took stores through a mapping | disks | false pass | fixed |
| [fault-of-a-path-spares-what-containers-write-there](fault-of-a-path-spares-what-containers-write-there.md) | A fault of a path spared what was written through an overlay | disks | false pass | fixed |
| [sending-a-mapped-file-meets-no-disk-fault](sending-a-mapped-file-meets-no-disk-fault.md) | Sending a mapped file met no fault of the disk | disks | false pass | fixed |
| [unmounted-volume-becomes-spared](unmounted-volume-becomes-spared.md) | A folder that was unmounted beneath a spared one became spared | disks | false pass | fixed |
| [removing-a-large-file-saves-unflushed-renames](removing-a-large-file-saves-unflushed-renames.md) | Removing a large file made earlier renames safe | disks | false pass | narrowed |
| [warps-pass-a-slow-flush-of-a-path](warps-pass-a-slow-flush-of-a-path.md) | Warps passed a slow flush of a path | disks | wrong answer | fixed |
| [bind-mounted-file-loses-its-data](bind-mounted-file-loses-its-data.md) | A bind-mounted file lost its data when its source was replaced | disks | wrong answer | fixed |
| [corrupt-makes-a-cached-read-wait](corrupt-makes-a-cached-read-wait.md) | After a `corrupt`, a cached read waited for a stalled disk | disks | wrong answer | fixed |
| [emergency-remount-flushes-nothing](emergency-remount-flushes-nothing.md) | `u` in `/proc/sysrq-trigger` flushed nothing | disks | wrong answer | fixed |
| [ended-disk-stall-goes-on-in-real-time](ended-disk-stall-goes-on-in-real-time.md) | A flush went on after its slow disk was well again | disks | wrong answer | fixed |
| [folder-has-two-identities-after-undone-rename](folder-has-two-identities-after-undone-rename.md) | A folder had two identities after a power loss undid its rename | disks | wrong answer | fixed |
| [free-computing-reads-a-locked-page-from-the-disk](free-computing-reads-a-locked-page-from-the-disk.md) | With free computing, a locked page is read from the disk | disks | wrong answer | fixed |
| [full-disk-refuses-overwrite-of-given-file](full-disk-refuses-overwrite-of-given-file.md) | A full disk refused an overwrite of a file from `files` | disks | wrong answer | fixed |
| [mapped-store-keeps-old-mtime](mapped-store-keeps-old-mtime.md) | A mapped store changed a file and not its times | disks | wrong answer | fixed |
| [old-data-lost-by-late-close-or-rename](old-data-lost-by-late-close-or-rename.md) | A close, rename or removal kept data unsafe past 40 s | disks | wrong answer | fixed |
| [overlay-not-flushed-when-namespace-ends](overlay-not-flushed-when-namespace-ends.md) | An overlay that went with its namespace was never flushed | disks | wrong answer | fixed |
| [power-loss-rewrites-flushed-robust-mutex](power-loss-rewrites-flushed-robust-mutex.md) | The kernel stored into a flushed file after the power was cut | disks | wrong answer | fixed |
| [sparse-mapped-stores-fill-the-disk](sparse-mapped-stores-fill-the-disk.md) | 13 MiB of mapped stores filled a disk of 4 GiB | disks | wrong answer | fixed |
| [sync-file-range-keeps-stores-past-the-end](sync-file-range-keeps-stores-past-the-end.md) | Stores past a file's end outlasted `sync_file_range` | disks | wrong answer | fixed |
| [syncfs-confirms-lost-data](syncfs-confirms-lost-data.md) | `syncfs` confirmed data whose write-back had failed | disks | wrong answer | fixed |
| [write-back-error-outlives-reboot](write-back-error-outlives-reboot.md) | `fsync` failed on a healthy disk after a reboot | disks | wrong answer | fixed |
| [write-back-keeps-stores-past-the-end](write-back-keeps-stores-past-the-end.md) | Stores past a file's end outlasted a write-back | disks | wrong answer | fixed |
| [zeroing-on-full-disk-gives-up-blocks](zeroing-on-full-disk-gives-up-blocks.md) | A refused `FALLOC_FL_ZERO_RANGE` gave up the file's blocks | disks | wrong answer | fixed |
| [young-append-survives-a-power-loss](young-append-survives-a-power-loss.md) | Some seeds keep an unflushed append that is 12 s old (not changed) | disks | lesser | not a bug |

## Guests' networks

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [unix-datagram-sender-has-a-buffer-for-each-receiver](unix-datagram-sender-has-a-buffer-for-each-receiver.md) | A Unix datagram sender had a buffer for each receiver | network | false pass | fixed |
| [busy-connection-jumps-to-stale-address-holder](busy-connection-jumps-to-stale-address-holder.md) | A healthy connection jumped to an address's old holder | network | wrong answer | fixed |
| [closed-raw-socket-crashes-kernel](closed-raw-socket-crashes-kernel.md) | A raw socket that was bound and closed panicked the guest kernel | network | wrong answer | fixed |
| [connection-stalls-when-address-moves-to-its-client](connection-stalls-when-address-moves-to-its-client.md) | A connection stalled when its address moved to or from its client | network | wrong answer | fixed |
| [conntrack-accepts-segments-outside-the-window](conntrack-accepts-segments-outside-the-window.md) | Conntrack accepted segments outside the window | network | wrong answer | fixed |
| [conntrack-table-outgrows-a-small-member](conntrack-table-outgrows-a-small-member.md) | The table of tracked connections outgrew a small member | network | wrong answer | fixed |
| [cork-stalls-a-writer-with-a-small-buffer](cork-stalls-a-writer-with-a-small-buffer.md) | A corked writer with a small buffer stalls each time that it fills | network | wrong answer | fixed |
| [corked-tail-waits-for-the-window-probe](corked-tail-waits-for-the-window-probe.md) | A corked tail waits for the window probe | network | wrong answer | fixed |
| [dissolved-connection-gives-a-waiter-its-error](dissolved-connection-gives-a-waiter-its-error.md) | A caller who waited on a dissolved connection took its error | network | wrong answer | fixed |
| [dissolved-connection-leaves-no-error](dissolved-connection-leaves-no-error.md) | `connect(AF_UNSPEC)` on a TCP socket left no error, and kept its port | network | wrong answer | fixed |
| [edge-triggered-epoll-misses-repeats](edge-triggered-epoll-misses-repeats.md) | Edge-triggered epoll missed Linux's repeats of `EPOLLOUT` | network | wrong answer | fixed |
| [equal-writes-wait-for-delayed-acks](equal-writes-wait-for-delayed-acks.md) | Equal writes waited for delayed acknowledgements | network | wrong answer | fixed |
| [full-conntrack-table-keeps-closed-connections](full-conntrack-table-keeps-closed-connections.md) | A full table of tracked connections kept closed ones | network | wrong answer | fixed |
| [full-tcp-pool-times-out-live-connections](full-tcp-pool-times-out-live-connections.md) | A full TCP pool timed out live connections | network | wrong answer | fixed |
| [heavy-loss-is-kinder-than-on-linux](heavy-loss-is-kinder-than-on-linux.md) | TCP under heavy loss on a short path was kinder than Linux's | network | wrong answer | fixed |
| [ipv6-forwarding-of-all-misses-default](ipv6-forwarding-of-all-misses-default.md) | IPv6's forwarding of all links missed the default | network | wrong answer | fixed |
| [late-segment-corrupts-stream-after-4-gib](late-segment-corrupts-stream-after-4-gib.md) | After 4 GiB, a late TCP segment was read as new data | network | wrong answer | fixed |
| [links-have-no-statistics-so-node-exporter-panics](links-have-no-statistics-so-node-exporter-panics.md) | Links had no statistics, so node_exporter panicked | network | wrong answer | fixed |
| [polling-writer-waits-for-its-own-tail](polling-writer-waits-for-its-own-tail.md) | A writer that used `MSG_MORE` and polled waited for its own tail over loopback | network | wrong answer | fixed |
| [port-bound-after-a-refusal-is-lost](port-bound-after-a-refusal-is-lost.md) | A port that was bound after a refused `connect` was lost | network | wrong answer | fixed |
| [reconnect-from-fixed-port-refused](reconnect-from-fixed-port-refused.md) | A client with a fixed port could not connect again for 60 s | network | wrong answer | fixed |
| [removed-address-still-sends](removed-address-still-sends.md) | A member went on sending from an address that it had deleted | network | wrong answer | fixed |
| [reuseport-sends-all-peers-to-one-socket](reuseport-sends-all-peers-to-one-socket.md) | `SO_REUSEPORT` sent all peers with one source port to one socket | network | wrong answer | fixed |
| [rules-differ-on-loopback](rules-differ-on-loopback.md) | Rules differed from Linux on loopback | network | wrong answer | fixed |
| [silent-peer-with-a-withdrawn-window-is-kept-too-long](silent-peer-with-a-withdrawn-window-is-kept-too-long.md) | A peer that took its TCP window back and fell silent was waited for too long | network | wrong answer | fixed |
| [slow-link-drops-packets-of-other-links](slow-link-drops-packets-of-other-links.md) | A latency fault on one link dropped packets of others | network | wrong answer | fixed |
| [slow-lookups-lose-names-with-another-server](slow-lookups-lose-names-with-another-server.md) | Slow lookups took the members' names from a member with a name server of its own | network | wrong answer | fixed |
| [small-send-buffer-slows-a-writer](small-send-buffer-slows-a-writer.md) | A writer with a small `SO_SNDBUF` was up to 20 times slower than on Linux | network | wrong answer | fixed |
| [sockets-differ-in-small-ways](sockets-differ-in-small-ways.md) | Sockets differed from Linux in five small ways | network | wrong answer | fixed |
| [tcp-differs-after-shutdown](tcp-differs-after-shutdown.md) | TCP differed from Linux after `shutdown` | network | wrong answer | fixed |
| [unix-sockets-in-a-ring-never-close](unix-sockets-in-a-ring-never-close.md) | Unix sockets in a ring never closed | network | wrong answer | fixed |
| [unread-empty-packet-resets-the-peer](unread-empty-packet-resets-the-peer.md) | One unread empty packet made a close reset its peer | network | wrong answer | fixed |
| [waiting-unix-writer-gets-sigpipe](waiting-unix-writer-gets-sigpipe.md) | A writer that waited on a Unix stream got SIGPIPE | network | wrong answer | fixed |
| [full-tcp-pool-stalls-a-corked-sender](full-tcp-pool-stalls-a-corked-sender.md) | A full TCP pool stalled a corked sender | network | hang | fixed |
| [large-blocking-read-hangs](large-blocking-read-hangs.md) | A blocking read that waited for more than the buffers hold hung | network | hang | fixed |
| [tiny-receive-buffer-closes-window](tiny-receive-buffer-closes-window.md) | A tiny receive buffer could close a window for good | network | hang | fixed |
| [many-senders-slow-a-unix-datagram-socket](many-senders-slow-a-unix-datagram-socket.md) | Many senders slowed each read of a Unix datagram socket | network | slow | fixed |
| [captures-differ-between-equal-runs](captures-differ-between-equal-runs.md) | Captures of equal runs differed in order | network | lesser | fixed |
| [full-unix-sender-hears-of-its-receiver](full-unix-sender-hears-of-its-receiver.md) | A Unix datagram sender with a full buffer got its receiver's errors | network | lesser | fixed |
| [loopback-source-leaves-host](loopback-source-leaves-host.md) | A socket with a loopback source could connect to another member | network | lesser | fixed |
| [urgent-pointer-shows-timestamp-bits](urgent-pointer-shows-timestamp-bits.md) | After 71 minutes, TCP's urgent pointer was not zero | network | lesser | fixed |

## The rest of the guest kernel

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [hang-up-gives-a-blocked-reader-eof](hang-up-gives-a-blocked-reader-eof.md) | A terminal's hang-up gave a blocked reader the end of its file | kernel | false pass | fixed |
| [reboot-needs-force](reboot-needs-force.md) | `reboot` in a guest needed `-f` | kernel | false pass | fixed |
| [stopped-thread-stays-in-its-call](stopped-thread-stays-in-its-call.md) | A stopped thread stayed inside its call | kernel | false pass | fixed |
| [cancelled-thread-skips-destructors](cancelled-thread-skips-destructors.md) | A cancelled thread skipped its destructors | kernel | wrong answer | fixed |
| [closed-terminal-kills-leaders-children](closed-terminal-kills-leaders-children.md) | Closing a terminal killed a living leader's children | kernel | wrong answer | fixed |
| [compare-of-own-code-sees-a-breakpoint](compare-of-own-code-sees-a-breakpoint.md) | A compare of a program's own code saw a breakpoint | kernel | wrong answer | fixed |
| [copy-between-processes-fails-whole](copy-between-processes-fails-whole.md) | A copy between processes failed whole at a bad page | kernel | wrong answer | fixed |
| [file-lock-outlives-its-process](file-lock-outlives-its-process.md) | A file lock outlived its process | kernel | wrong answer | fixed |
| [inheriting-mutex-is-not-handed-over](inheriting-mutex-is-not-handed-over.md) | A priority-inheriting mutex was not handed over | kernel | wrong answer | fixed |
| [killed-child-is-reported-as-stopped](killed-child-is-reported-as-stopped.md) | A child that had just been killed was reported as stopped or continued | kernel | wrong answer | fixed |
| [linker-differs-from-its-file](linker-differs-from-its-file.md) | The dynamic linker's code differed from its file | kernel | wrong answer | fixed |
| [overlay-fifo-splits-on-copy-up](overlay-fifo-splits-on-copy-up.md) | A FIFO on an overlay split in two at its copy-up | kernel | wrong answer | fixed |
| [overlay-grants-one-lock-twice](overlay-grants-one-lock-twice.md) | An overlay granted one exclusive lock twice | kernel | wrong answer | fixed |
| [pipe-packet-mode-loses-bytes](pipe-packet-mode-loses-bytes.md) | A pipe in packet mode lost bytes | kernel | wrong answer | fixed |
| [proc-mem-obeys-protections](proc-mem-obeys-protections.md) | `/proc/PID/mem` refused what a mapping's protection refuses | kernel | wrong answer | fixed |
| [psutil-raises-in-a-member](psutil-raises-in-a-member.md) | Some of psutil's functions raised in a member | kernel | wrong answer | fixed |
| [rare-calls-answer-unlike-linux](rare-calls-answer-unlike-linux.md) | Some rare calls answered as Linux would not | kernel | wrong answer | fixed |
| [reboot-command-always-dies-of-its-own-request](reboot-command-always-dies-of-its-own-request.md) | `reboot` was always killed by the shutdown that it asked for | kernel | wrong answer | fixed |
| [resumed-listing-skips-files](resumed-listing-skips-files.md) | A listing that was resumed on a new descriptor skipped files | kernel | wrong answer | fixed |
| [self-check-in-three-streams-sees-a-mark](self-check-in-three-streams-sees-a-mark.md) | A program that checked its code in three streams saw a mark | kernel | wrong answer | fixed |
| [semaphore-waiter-misses-its-wake-up](semaphore-waiter-misses-its-wake-up.md) | System V semaphores' waiters missed their wake-up | kernel | wrong answer | fixed |
| [sent-message-lost-when-queue-is-removed](sent-message-lost-when-queue-is-removed.md) | A message that was sent to a waiting receiver was lost when its queue was removed | kernel | wrong answer | fixed |
| [signal-for-an-exited-thread-kills-its-process](signal-for-an-exited-thread-kills-its-process.md) | `SIGKILL` for a first thread that had exited killed the others | kernel | wrong answer | fixed |
| [splice-duplicates-and-drops-pipe-data](splice-duplicates-and-drops-pipe-data.md) | `splice` repeated and dropped a pipe's bytes | kernel | wrong answer | fixed |
| [task-folders-link-count-crashes-chromium](task-folders-link-count-crashes-chromium.md) | The link count of `/proc/PID/task` did not count threads | kernel | wrong answer | fixed |
| [threads-outlive-fatal-signal-during-flush](threads-outlive-fatal-signal-during-flush.md) | Threads ran on after a fatal signal during a flush | kernel | wrong answer | fixed |
| [threads-share-their-gs-base](threads-share-their-gs-base.md) | The GS base passed from one program to the next, and threads shared it | kernel | wrong answer | fixed |
| [three-settings-were-only-read-back](three-settings-were-only-read-back.md) | Three settings that could change a verdict were only read back | kernel | wrong answer | fixed |
| [tmpfs-takes-a-range-of-zeroes](tmpfs-takes-a-range-of-zeroes.md) | A tmpfs takes `FALLOC_FL_ZERO_RANGE` | kernel | wrong answer | fixed |
| [usual-node-settings-are-refused](usual-node-settings-are-refused.md) | The usual set-up script of a node stopped at a setting | kernel | wrong answer | fixed |
| [vsyscall-fails-the-cluster](vsyscall-fails-the-cluster.md) | A call into the vsyscall page failed the cluster | kernel | wrong answer | fixed |
| [watcher-never-hears-of-unmount](watcher-never-hears-of-unmount.md) | inotify said nothing at an unmount | kernel | wrong answer | fixed |
| [zombie-keeps-its-mount-busy](zombie-keeps-its-mount-busy.md) | A zombie kept its mounts busy | kernel | wrong answer | fixed |
| [aio-ring-never-shows-a-completion](aio-ring-never-shows-a-completion.md) | The ring of an AIO context never showed a completion | kernel | hang | fixed |
| [nonblocking-splice-from-unix-socket-hangs](nonblocking-splice-from-unix-socket-hangs.md) | A nonblocking `splice` from a Unix socket blocked | kernel | hang | fixed |
| [signal-during-lease-break-hangs-guest-kernel](signal-during-lease-break-hangs-guest-kernel.md) | A signal during a lease break spun the guest's kernel | kernel | hang | fixed |
| [stopped-splice-keeps-its-pipe](stopped-splice-keeps-its-pipe.md) | A stopped `splice` kept its pipe from everyone | kernel | hang | fixed |
| [stopped-worker-swallows-connection](stopped-worker-swallows-connection.md) | A stopped worker took the only `EPOLLEXCLUSIVE` wake-up | kernel | hang | fixed |
| [terminal-deadlocks-on-small-input](terminal-deadlocks-on-small-input.md) | A terminal deadlocked at 4 KiB of input | kernel | hang | fixed |
| [deep-vfork-chain-outlasts-real-limit](deep-vfork-chain-outlasts-real-limit.md) | A member with a deep chain of `vfork` took minutes to end | kernel | slow | fixed |
| [follow-stalls-the-episode](follow-stalls-the-episode.md) | `follow` of 10,000 files, or over looping links, stalled the episode | kernel | slow | fixed |
| [proc-and-cgroups-lack-figures](proc-and-cgroups-lack-figures.md) | `/proc` and control groups lacked figures that programs read | kernel | lesser | fixed |

## Compose

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [backslash-in-a-command-is-misread](backslash-in-a-command-is-misread.md) | A backslash in a command was misread | compose | false pass | fixed |
| [bridge-mode-joins-the-projects-network](bridge-mode-joins-the-projects-network.md) | `network_mode: bridge` put a service on the project's network | compose | false pass | fixed |
| [compose-file-variable-is-ignored-and-the-override-merged](compose-file-variable-is-ignored-and-the-override-merged.md) | `COMPOSE_FILE` was ignored, and the usual override merged | compose | false pass | fixed |
| [compose-run-passes-before-its-tests-end](compose-run-passes-before-its-tests-end.md) | A Compose run passed before its tests had ended | compose | false pass | fixed |
| [corrupt-of-a-hidden-file-passes](corrupt-of-a-hidden-file-passes.md) | A `corrupt` passed that hit a file beneath a mount | compose | false pass | fixed |
| [corrupt-pattern-spares-a-shared-volume-and-passes](corrupt-pattern-spares-a-shared-volume-and-passes.md) | A `corrupt` of own and shared files passes, though it spares the shared | compose | false pass | fixed |
| [empty-ports-in-an-override-make-a-server-a-job](empty-ports-in-an-override-make-a-server-a-job.md) | `ports: []` in an override made a server a job | compose | false pass | fixed |
| [failing-reads-spare-a-shared-volume-and-pass](failing-reads-spare-a-shared-volume-and-pass.md) | Failing reads spare a shared volume, and the run passes | compose | false pass | fixed |
| [far-link-that-a-job-turns-is-mounted-old](far-link-that-a-job-turns-is-mounted-old.md) | A far link that a job turns is mounted as it was | compose | false pass | fixed |
| [file-that-a-dependency-replaces-is-mounted-old](file-that-a-dependency-replaces-is-mounted-old.md) | What a dependency replaced was mounted as it was | compose | false pass | fixed |
| [init-job-excuses-a-dead-server](init-job-excuses-a-dead-server.md) | An init job excused a server that died at once | compose | false pass | fixed |
| [link-that-a-job-turns-is-mounted-old](link-that-a-job-turns-is-mounted-old.md) | A link that a job turned was mounted as it was | compose | false pass | fixed |
| [misspelt-set-is-ignored-for-compose](misspelt-set-is-ignored-for-compose.md) | A misspelt `--set` is ignored for a Compose file | compose | false pass | fixed |
| [mount-through-a-link-is-empty](mount-through-a-link-is-empty.md) | A mount through a link was empty | compose | false pass | fixed |
| [placeholders-stay-in-a-services-roles-and-actions](placeholders-stay-in-a-services-roles-and-actions.md) | Placeholders stayed in a service's roles and actions | compose | false pass | fixed |
| [power-loss-after-a-freeze-spares-a-shared-volume-and-passes](power-loss-after-a-freeze-spares-a-shared-volume-and-passes.md) | A power loss after a freeze spared a shared volume, and passed | compose | false pass | fixed |
| [reset-beside-extends-is-ignored](reset-beside-extends-is-ignored.md) | `!reset` beside `extends` did nothing | compose | false pass | fixed |
| [restarted-service-keeps-a-replaced-file](restarted-service-keeps-a-replaced-file.md) | A restarted service kept a replaced file | compose | false pass | fixed |
| [restarted-service-never-meets-its-stale-pid-file](restarted-service-never-meets-its-stale-pid-file.md) | A restarted service never met its stale pid file | compose | false pass | fixed |
| [server-that-exits-at-once-passes](server-that-exits-at-once-passes.md) | A Compose run passed whose servers had exited at once | compose | false pass | fixed |
| [server-that-its-health-check-ends-passes-as-a-job](server-that-its-health-check-ends-passes-as-a-job.md) | A server that its health check had ended passed as a job | compose | false pass | fixed |
| [server-with-no-ports-that-exits-at-once-passes](server-with-no-ports-that-exits-at-once-passes.md) | A server with no ports that exited at once passed | compose | false pass | fixed |
| [service-that-cannot-mount-never-runs-and-passes](service-that-cannot-mount-never-runs-and-passes.md) | A service that could not mount never ran, and passed | compose | false pass | fixed |
| [shared-volume-hides-a-missing-folder-flush](shared-volume-hides-a-missing-folder-flush.md) | A shared volume hid a missing flush of a folder | compose | false pass | fixed |
| [shared-volume-hides-a-missing-fsync](shared-volume-hides-a-missing-fsync.md) | A shared volume hid a missing `fsync` | compose | false pass | fixed |
| [tmpfs-outlasts-a-restart-of-its-service](tmpfs-outlasts-a-restart-of-its-service.md) | A tmpfs outlasted a restart of its service | compose | false pass | fixed |
| [uncached-read-of-a-read-only-shared-volume-evades-a-fault](uncached-read-of-a-read-only-shared-volume-evades-a-fault.md) | An uncached read of a read-only shared volume evaded a fault | compose | false pass | fixed |
| [unflushed-stores-pass-after-munmap](unflushed-stores-pass-after-munmap.md) | Unflushed stores to a shared file passed after `munmap` | compose | false pass | fixed |
| [unflushed-truncation-of-a-shared-file-passes](unflushed-truncation-of-a-shared-file-passes.md) | A power loss spared an unflushed truncation of a shared file, and passed | compose | false pass | fixed |
| [wipe-that-spares-a-folder-tested-by-mkdir-passes](wipe-that-spares-a-folder-tested-by-mkdir-passes.md) | A wipe that spared a folder that `mkdir` tested passed | compose | false pass | fixed |
| [wipe-that-spares-a-shared-volume-passes](wipe-that-spares-a-shared-volume-passes.md) | A `wipe` that spared a shared volume passed | compose | false pass | fixed |
| [wipe-that-spares-a-tested-folder-passes](wipe-that-spares-a-tested-folder-passes.md) | A `wipe` passed that spared a folder which its service tests for | compose | false pass | fixed |
| [wipe-that-spares-what-unlink-or-lseek-finds-passes](wipe-that-spares-what-unlink-or-lseek-finds-passes.md) | A wipe that spares what `unlink` or `lseek` finds passes | compose | false pass | fixed |
| [worker-in-the-background-passes-as-a-job](worker-in-the-background-passes-as-a-job.md) | A worker in the background passed as a job | compose | false pass | fixed |
| [cached-read-from-the-middle-still-makes-a-stall-incomplete](cached-read-from-the-middle-still-makes-a-stall-incomplete.md) | A cached read from the middle still makes a stall `incomplete` | compose | wrong answer | fixed |
| [cached-read-of-a-shared-config-makes-a-stall-incomplete](cached-read-of-a-shared-config-makes-a-stall-incomplete.md) | A cached read of a shared file made a stall `incomplete` | compose | wrong answer | fixed |
| [compose-override-file-is-left-out](compose-override-file-is-left-out.md) | `compose.override.yaml` was left out | compose | wrong answer | fixed |
| [copy-misses-a-waiting-services-mounts](copy-misses-a-waiting-services-mounts.md) | `cp` and `results` missed a waiting service's mounts | compose | wrong answer | fixed |
| [corrupt-misses-the-volume-of-a-service-that-is-off](corrupt-misses-the-volume-of-a-service-that-is-off.md) | `corrupt` missed the volume of a service that was off | compose | wrong answer | fixed |
| [cp-of-a-shared-volume-gives-the-images-old-files](cp-of-a-shared-volume-gives-the-images-old-files.md) | `cp` and `results` of a shared volume gave the image's old files | compose | wrong answer | fixed |
| [dockers-resolver-address-is-refused](dockers-resolver-address-is-refused.md) | Docker's address for its name server was refused | compose | wrong answer | fixed |
| [drivers-exec-outlives-its-services-restart](drivers-exec-outlives-its-services-restart.md) | A driver's command outlived its service's restart | compose | wrong answer | fixed |
| [duration-flag-times-out-where-the-key-passes](duration-flag-times-out-where-the-key-passes.md) | `--duration` timed out where the key passed | compose | wrong answer | fixed |
| [exec-from-two-shared-volumes-fails-the-cluster](exec-from-two-shared-volumes-fails-the-cluster.md) | An exec from two shared volumes failed the cluster | compose | wrong answer | fixed |
| [fault-during-a-hook-fails-the-episode](fault-during-a-hook-fails-the-episode.md) | A fault that ended a `post_start` hook failed the episode | compose | wrong answer | fixed |
| [file-mounted-twice-splits-in-two](file-mounted-twice-splits-in-two.md) | A file that was mounted twice split in two | compose | wrong answer | fixed |
| [flushed-mapping-counts-as-unflushed](flushed-mapping-counts-as-unflushed.md) | A flushed mapping of a shared file counted as unflushed | compose | wrong answer | fixed |
| [image-volume-is-read-only-or-hidden](image-volume-is-read-only-or-hidden.md) | An image's `VOLUME` was read-only or hidden | compose | wrong answer | fixed |
| [images-empty-entrypoint-is-refused](images-empty-entrypoint-is-refused.md) | An image with `ENTRYPOINT [""]` was refused | compose | wrong answer | fixed |
| [included-file-loses-its-own-env](included-file-loses-its-own-env.md) | An included file lost its own `.env` | compose | wrong answer | fixed |
| [inotify-misses-a-write-that-keeps-its-time](inotify-misses-a-write-that-keeps-its-time.md) | `inotify` missed a write that kept its time | compose | wrong answer | fixed |
| [job-that-leaves-a-helper-is-no-job](job-that-leaves-a-helper-is-no-job.md) | A job that leaves a helper running is no job | compose | wrong answer | fixed |
| [lent-file-has-two-links-and-another-device](lent-file-has-two-links-and-another-device.md) | A lent file had two links and another device | compose | wrong answer | fixed |
| [links-alias-leads-to-another-services-target](links-alias-leads-to-another-services-target.md) | A link's alias led to another service's target | compose | wrong answer | fixed |
| [list-over-several-lines-is-refused](list-over-several-lines-is-refused.md) | A list over several lines was refused as not YAML | compose | wrong answer | fixed |
| [lock-taken-before-a-file-has-its-name-has-two-winners](lock-taken-before-a-file-has-its-name-has-two-winners.md) | A lock that was taken before a file had its name had two winners | compose | wrong answer | fixed |
| [mapping-on-a-shared-volume-cannot-become-writable](mapping-on-a-shared-volume-cannot-become-writable.md) | A mapping on a shared volume could not be made writable | compose | wrong answer | fixed |
| [met-condition-is-taken-back](met-condition-is-taken-back.md) | A start condition that had been met was taken back | compose | wrong answer | fixed |
| [missing-folder-beneath-a-turned-link-is-mounted-in-two-places](missing-folder-beneath-a-turned-link-is-mounted-in-two-places.md) | A missing folder beneath a turned link is mounted in two places | compose | wrong answer | fixed |
| [mount-at-run-hides-stop-faults](mount-at-run-hides-stop-faults.md) | A mount at `/run` hid `$ANTITHESIS_STOP_FAULTS` | compose | wrong answer | fixed |
| [mount-at-var-run-hides-secrets](mount-at-var-run-hides-secrets.md) | A mount at `/var/run` hid a service's secrets | compose | wrong answer | fixed |
| [mount-moves-away-with-a-renamed-folder](mount-moves-away-with-a-renamed-folder.md) | A mount moved away with a renamed folder | compose | wrong answer | fixed |
| [mounted-folder-loses-its-owner](mounted-folder-loses-its-owner.md) | A mounted folder lost its owner | compose | wrong answer | fixed |
| [on-failure-count-outlasts-a-boot](on-failure-count-outlasts-a-boot.md) | The count of `on-failure:N` outlasted a boot | compose | wrong answer | fixed |
| [one-mounted-file-makes-a-whole-folder-shared](one-mounted-file-makes-a-whole-folder-shared.md) | One mounted file made mappings fail in a whole folder | compose | wrong answer | fixed |
| [override-of-a-mount-keeps-read-only](override-of-a-mount-keeps-read-only.md) | An override of a mount kept the old `:ro` | compose | wrong answer | fixed |
| [override-of-a-tmpfs-or-secret-mounts-both](override-of-a-tmpfs-or-secret-mounts-both.md) | An override of a tmpfs or a secret mounted both | compose | wrong answer | fixed |
| [post-start-runs-again-at-each-restart](post-start-runs-again-at-each-restart.md) | `post_start` hooks ran again at each restart | compose | wrong answer | fixed |
| [privileged-hook-has-no-privilege](privileged-hook-has-no-privilege.md) | A privileged hook had no privilege | compose | wrong answer | fixed |
| [published-port-leads-the-test-to-another-service](published-port-leads-the-test-to-another-service.md) | A published port led the test to another service | compose | wrong answer | fixed |
| [read-only-volume-differs-between-services](read-only-volume-differs-between-services.md) | A read-only volume differed between services | compose | wrong answer | fixed |
| [removed-subfolder-of-a-private-mount-is-not-made-again](removed-subfolder-of-a-private-mount-is-not-made-again.md) | A removed subfolder of a private mount was not made again | compose | wrong answer | fixed |
| [restart-policy-starts-a-service-during-its-shutdown](restart-policy-starts-a-service-during-its-shutdown.md) | A restart policy started a service during its shutdown | compose | wrong answer | fixed |
| [restarted-service-keeps-its-changed-hosts-file](restarted-service-keeps-its-changed-hosts-file.md) | A restarted service kept its changed `/etc/hosts` | compose | wrong answer | fixed |
| [restarted-service-keeps-its-network-stack](restarted-service-keeps-its-network-stack.md) | A restarted service kept its network stack | compose | wrong answer | fixed |
| [restarted-services-children-get-new-ids](restarted-services-children-get-new-ids.md) | A restarted service's children got new process ids | compose | wrong answer | fixed |
| [results-of-another-owner-change-a-compose-batch](results-of-another-owner-change-a-compose-batch.md) | Results of another owner change a Compose batch | compose | wrong answer | fixed |
| [running-program-on-a-shared-volume-can-be-overwritten](running-program-on-a-shared-volume-can-be-overwritten.md) | A running program on a shared volume could be overwritten | compose | wrong answer | fixed |
| [running-service-loses-its-name-for-good](running-service-loses-its-name-for-good.md) | A running service lost its name for good | compose | wrong answer | fixed |
| [service-cannot-signal-its-init](service-cannot-signal-its-init.md) | `kill -CHLD 1` gave `EPERM` in a service | compose | wrong answer | fixed |
| [service-has-no-cgroup-limits-to-read](service-has-no-cgroup-limits-to-read.md) | A service could not read its limits from its cgroup | compose | wrong answer | fixed |
| [service-stopped-by-a-signal-is-never-started-again](service-stopped-by-a-signal-is-never-started-again.md) | A service that a signal had stopped was never started again | compose | wrong answer | fixed |
| [service-that-a-signal-ends-late-stays-down-in-a-quiet-spell](service-that-a-signal-ends-late-stays-down-in-a-quiet-spell.md) | A service that a signal ended late stayed down in a quiet spell | compose | wrong answer | fixed |
| [services-have-no-reverse-names](services-have-no-reverse-names.md) | A service's address led back to no name | compose | wrong answer | fixed |
| [setup-wait-awaits-a-spare-that-is-kept-off](setup-wait-awaits-a-spare-that-is-kept-off.md) | `setup_wait` awaits a spare that is kept off | compose | wrong answer | fixed |
| [shared-results-lack-the-last-writes](shared-results-lack-the-last-writes.md) | Results from a shared volume lacked another member's last writes | compose | wrong answer | fixed |
| [shared-subpath-through-a-link-mounts-the-link](shared-subpath-through-a-link-mounts-the-link.md) | A `subpath` of a shared volume did not lead through a link | compose | wrong answer | fixed |
| [shared-volume-begins-with-the-wrong-image](shared-volume-begins-with-the-wrong-image.md) | A shared volume began with the wrong image | compose | wrong answer | fixed |
| [shared-volume-gives-stale-data-to-splice](shared-volume-gives-stale-data-to-splice.md) | A shared volume gave stale data to `splice` | compose | wrong answer | fixed |
| [sharer-killed-at-the-start-panics](sharer-killed-at-the-start-panics.md) | A service that shared a volume and was killed at 0 s lost its kernel | compose | wrong answer | fixed |
| [shutdown-of-a-service-ignores-its-stop-signal](shutdown-of-a-service-ignores-its-stop-signal.md) | A shutdown of a service ignores its stop signal | compose | wrong answer | fixed |
| [signal-to-process-1-is-dropped](signal-to-process-1-is-dropped.md) | A signal to process 1 of a service was dropped | compose | wrong answer | fixed |
| [stopped-service-still-resolves](stopped-service-still-resolves.md) | A service that had stopped still had its names | compose | wrong answer | fixed |
| [unprivileged-service-cannot-bind-a-low-port](unprivileged-service-cannot-bind-a-low-port.md) | An unprivileged service cannot bind a low port | compose | wrong answer | fixed |
| [unquoted-date-differs-from-compose](unquoted-date-differs-from-compose.md) | An unquoted date reached a program unlike under Compose | compose | wrong answer | fixed |
| [usual-compose-forms-fail-or-are-ignored](usual-compose-forms-fail-or-are-ignored.md) | Usual forms of Compose failed or were ignored | compose | wrong answer | fixed |
| [volume-at-etc-breaks-names](volume-at-etc-breaks-names.md) | A volume at `/etc` left a service without names | compose | wrong answer | fixed |
| [volume-at-var-breaks-later-mounts](volume-at-var-breaks-later-mounts.md) | A mount at `/var` or `/var/lib` kept later volumes from being mounted | compose | wrong answer | fixed |
| [volume-keeps-hard-links-into-the-image](volume-keeps-hard-links-into-the-image.md) | A volume kept hard links into its image | compose | wrong answer | fixed |
| [waiting-services-mount-point-shows-in-a-shared-volume](waiting-services-mount-point-shows-in-a-shared-volume.md) | A waiting service's mount point shows in a shared volume | compose | wrong answer | fixed |
| [wipe-is-owed-for-mkdir-and-then-chmod](wipe-is-owed-for-mkdir-and-then-chmod.md) | A wipe was owed for `mkdir` and then `chmod` | compose | wrong answer | fixed |
| [wipe-of-a-service-that-shares-its-log-is-owed](wipe-of-a-service-that-shares-its-log-is-owed.md) | A `wipe` of a service that shares only its log was owed | compose | wrong answer | fixed |
| [deadlock-on-a-shared-volume-hangs](deadlock-on-a-shared-volume-hangs.md) | A deadlock on a shared volume hung | compose | hang | fixed |
| [post-start-hooks-output-is-dropped](post-start-hooks-output-is-dropped.md) | A `post_start` hook's output was dropped | compose | lesser | fixed |
| [second-start-has-an-old-peak-and-other-ids](second-start-has-an-old-peak-and-other-ids.md) | A service's second start had an old peak, and other ids after a hook | compose | lesser | fixed |

## Kubernetes and test suites

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [failing-suite-behind-setsid-passes](failing-suite-behind-setsid-passes.md) | A failing suite behind `setsid` passed | kubernetes | false pass | fixed |
| [each-runs-another-parameter-than-its-explicit-id-and-passes](each-runs-another-parameter-than-its-explicit-id-and-passes.md) | `--each` ran another parameter than its explicit id, and passed | kubernetes | false pass | fixed |
| [launcher-drops-variables-with-a-dot-or-dash](launcher-drops-variables-with-a-dot-or-dash.md) | A launcher dropped variables with a dot or a dash | kubernetes | wrong answer | fixed |
| [virtual-environment-lacks-its-packages-data-files](virtual-environment-lacks-its-packages-data-files.md) | A virtual environment lacked its packages' data files | kubernetes | wrong answer | fixed |
| [project-with-a-submodules-dead-git-file-is-refused](project-with-a-submodules-dead-git-file-is-refused.md) | A copy of a checkout was refused for its submodule's `.git` file | kubernetes | wrong answer | fixed |
| [crashed-node-keeps-a-deleted-network-policy](crashed-node-keeps-a-deleted-network-policy.md) | A crashed node kept a deleted network policy | kubernetes | wrong answer | fixed |
| [disk-pressure-deletes-the-clusters-own-images](disk-pressure-deletes-the-clusters-own-images.md) | Disk pressure deleted the cluster's own images | kubernetes | wrong answer | fixed |
| [guaranteed-pod-makes-the-node-kill-its-own-init](guaranteed-pod-makes-the-node-kill-its-own-init.md) | A Guaranteed pod made the node kill its own init | kubernetes | wrong answer | fixed |
| [kept-boot-is-older-than-a-certificate-in-an-image](kept-boot-is-older-than-a-certificate-in-an-image.md) | A kept boot was older than a certificate in a pod's image | kubernetes | wrong answer | fixed |
| [killed-build-takes-an-images-name](killed-build-takes-an-images-name.md) | A kill during a build took the name off the user's image | kubernetes | loss | fixed |
| [episodes-test-gets-the-files-of-another-episodes-build](episodes-test-gets-the-files-of-another-episodes-build.md) | A test got the files of another episode's build | kubernetes | false pass | fixed |
| [episode-gets-the-image-that-another-episode-built](episode-gets-the-image-that-another-episode-built.md) | An episode got the image that another had built | kubernetes | false pass | fixed |
| [editable-package-lacks-what-its-install-generated](editable-package-lacks-what-its-install-generated.md) | An editable package lacked what its install generated | kubernetes | false pass | fixed |
| [uv-run-no-sync-is-synced-and-tests-other-versions](uv-run-no-sync-is-synced-and-tests-other-versions.md) | `uv run --no-sync` was synced, and tested other versions | kubernetes | false pass | fixed |
| [tests-beside-the-images-vanish-and-the-run-passes](tests-beside-the-images-vanish-and-the-run-passes.md) | Tests beside the images vanished, and the run passed | kubernetes | false pass | fixed |
| [test-runs-another-program-than-the-shell](test-runs-another-program-than-the-shell.md) | A test ran another program than the shell | kubernetes | false pass | fixed |
| [tests-behind-a-link-are-skipped-and-the-run-passes](tests-behind-a-link-are-skipped-and-the-run-passes.md) | Tests behind a link were skipped, and the run passed | kubernetes | false pass | fixed |
| [each-drops-a-cargo-target-that-shares-its-source](each-drops-a-cargo-target-that-shares-its-source.md) | `--each` dropped a Cargo target that shares its source | kubernetes | false pass | fixed |
| [each-ignores-plain-go-tests-beside-a-ginkgo-suite](each-ignores-plain-go-tests-beside-a-ginkgo-suite.md) | `--each` ignored plain Go tests beside a Ginkgo suite | kubernetes | false pass | fixed |
| [forks-of-pytest-miss-a-parameter-from-a-set-of-objects](forks-of-pytest-miss-a-parameter-from-a-set-of-objects.md) | Forks of pytest missed a parameter from a set of objects | kubernetes | false pass | fixed |
| [minority-of-pods-hits-a-majority](minority-of-pods-hits-a-majority.md) | A minority of pods was a majority | kubernetes | wrong answer | fixed |
| [never-pulled-image-is-missing-for-a-host-network-pod](never-pulled-image-is-missing-for-a-host-network-pod.md) | A never-pulled image was missing for a pod with the node's network | kubernetes | wrong answer | fixed |
| [node-that-boots-with-a-full-disk-fails-the-run](node-that-boots-with-a-full-disk-fails-the-run.md) | A node that booted with a full disk failed the run | kubernetes | wrong answer | narrowed |
| [old-copy-of-a-url-is-tested](old-copy-of-a-url-is-tested.md) | An old copy of a URL was tested | kubernetes | false pass | fixed |
| [only-failed-runs-another-parameter-and-finds-no-failure](only-failed-runs-another-parameter-and-finds-no-failure.md) | `--only-failed` ran another parameter, and found no failure | kubernetes | false pass | fixed |
| [pod-partition-after-a-boot-cuts-another-pod](pod-partition-after-a-boot-cuts-another-pod.md) | A partition of a pod just after a boot cut off another pod | kubernetes | false pass | fixed |
| [pods-can-open-only-1024-files](pods-can-open-only-1024-files.md) | Pods could open only 1,024 files | kubernetes | wrong answer | fixed |
| [power-loss-damages-a-never-pulled-image-for-good](power-loss-damages-a-never-pulled-image-for-good.md) | A power loss damaged a never-pulled image for good | kubernetes | loss | fixed |
| [power-loss-in-a-pull-leaves-an-image-that-cannot-be-pulled](power-loss-in-a-pull-leaves-an-image-that-cannot-be-pulled.md) | A power loss in a pull left an image that could not be pulled | kubernetes | wrong answer | fixed |
| [kind-create-accepts-a-mounted-file-that-the-suite-has-changed](kind-create-accepts-a-mounted-file-that-the-suite-has-changed.md) | `kind create` accepted a mounted file that the suite had changed | kubernetes | false pass | fixed |
| [refused-docker-build-with-a-flag-in-front-passes](refused-docker-build-with-a-flag-in-front-passes.md) | A refused `docker build` with a flag in front passed | kubernetes | false pass | fixed |
| [tracked-tests-vanish-when-git-refuses-the-checkout](tracked-tests-vanish-when-git-refuses-the-checkout.md) | Tracked tests vanished when git refused the checkout | kubernetes | false pass | fixed |
| [a-listing-lost-a-module-or-a-package](a-listing-lost-a-module-or-a-package.md) | A listing lost a module or a package | kubernetes | false pass | fixed |
| [a-read-only-mount-could-be-written](a-read-only-mount-could-be-written.md) | A kind file's `readOnly` mount could be written | kubernetes | false pass | fixed |
| [compiled-tests-lacked-their-surroundings](compiled-tests-lacked-their-surroundings.md) | Compiled tests lacked what Go and Cargo give them | kubernetes | false pass | fixed |
| [end-of-one-pod-fault-ends-another](end-of-one-pod-fault-ends-another.md) | The end of a pod's freeze or drain did not restore what was there | kubernetes | false pass | fixed |
| [episode-whose-tests-were-all-skipped-passes-beside-another](episode-whose-tests-were-all-skipped-passes-beside-another.md) | An episode whose tests were all skipped passed beside another | kubernetes | false pass | fixed |
| [forks-of-pytest-ran-other-parameters](forks-of-pytest-ran-other-parameters.md) | Forks of pytest ran other parameters than their names said | kubernetes | false pass | fixed |
| [make-in-a-test-did-not-see-a-folders-time](make-in-a-test-did-not-see-a-folders-time.md) | `make` in a test did not see a folder's time | kubernetes | false pass | fixed |
| [make-kept-a-stale-file-in-a-step](make-kept-a-stale-file-in-a-step.md) | An install step's `make` kept a stale file | kubernetes | false pass | fixed |
| [make-kept-a-stale-program](make-kept-a-stale-program.md) | `make` ran a program that was built before the last edit | kubernetes | false pass | fixed |
| [network-policy-is-taken-and-ignored](network-policy-is-taken-and-ignored.md) | A NetworkPolicy was taken and ignored | kubernetes | false pass | fixed |
| [onbuild-of-a-base-image-was-not-compared](onbuild-of-a-base-image-was-not-compared.md) | A build did not compare the files that its base image's `ONBUILD` copies | kubernetes | false pass | fixed |
| [pod-partition-that-meets-no-packet-passes](pod-partition-that-meets-no-packet-passes.md) | A pod's partition or link that met no packet passed | kubernetes | false pass | fixed |
| [rebuilt-program-passes-with-the-first-image](rebuilt-program-passes-with-the-first-image.md) | A suite that rebuilt its program passed with the first image | kubernetes | false pass | fixed |
| [set-up-was-complete-before-the-install](set-up-was-complete-before-the-install.md) | Another member's `setup_complete` began the faults during the install | kubernetes | false pass | fixed |
| [the-tests-copy-lost-tests-and-kept-a-secret](the-tests-copy-lost-tests-and-kept-a-secret.md) | The test's copy lost tests, and kept a secret | kubernetes | false pass | fixed |
| [second-run-is-refused-for-the-first-runs-results](second-run-is-refused-for-the-first-runs-results.md) | A second run failed for the first run's results | kubernetes | wrong answer | fixed |
| [repeat-of-a-suites-named-batch-is-refused](repeat-of-a-suites-named-batch-is-refused.md) | The repeat of a suite's named batch was refused | kubernetes | wrong answer | fixed |
| [kubectl-cannot-run-in-a-test-image-without-glibc](kubectl-cannot-run-in-a-test-image-without-glibc.md) | `kubectl` could not run in a test image without glibc | kubernetes | wrong answer | fixed |
| [suite-that-ends-its-process-group-fails](suite-that-ends-its-process-group-fails.md) | A suite that ended its process group failed | kubernetes | wrong answer | fixed |
| [test-with-a-non-root-image-cannot-start](test-with-a-non-root-image-cannot-start.md) | A test whose image is not root could not start | kubernetes | wrong answer | fixed |
| [version-managers-shims-hide-go-and-named-tools](version-managers-shims-hide-go-and-named-tools.md) | A version manager's shims hid Go and named tools | kubernetes | wrong answer | fixed |
| [nested-go-module-gets-none-of-its-dependencies](nested-go-module-gets-none-of-its-dependencies.md) | A nested Go module got none of its dependencies | kubernetes | wrong answer | fixed |
| [cargo-tests-lack-what-their-build-made](cargo-tests-lack-what-their-build-made.md) | Cargo's tests lacked what their build had made | kubernetes | wrong answer | fixed |
| [a-stage-past-the-limit](a-stage-past-the-limit.md) | A run started from a stage that lay past its limit | kubernetes | wrong answer | fixed |
| [a-suite-lacked-its-environment-or-began-early](a-suite-lacked-its-environment-or-began-early.md) | A suite lacked its environment, or began too early | kubernetes | wrong answer | fixed |
| [apply-does-not-wait-for-on-delete-workloads](apply-does-not-wait-for-on-delete-workloads.md) | `apply` did not wait for `OnDelete` workloads | kubernetes | wrong answer | fixed |
| [cut-first-boot-loses-a-nodes-mounts](cut-first-boot-loses-a-nodes-mounts.md) | A first boot that was cut short lost a node's mounts | kubernetes | wrong answer | fixed |
| [each-breaks-a-makefile-that-sets-pythonpath](each-breaks-a-makefile-that-sets-pythonpath.md) | `--each` broke a Makefile that sets `PYTHONPATH` | kubernetes | wrong answer | fixed |
| [each-fails-pytest-tests-that-are-named-in-two-files](each-fails-pytest-tests-that-are-named-in-two-files.md) | `--each` failed pytest tests that are named in two files | kubernetes | wrong answer | fixed |
| [helm-set-joins-a-list-into-one-item](helm-set-joins-a-list-into-one-item.md) | A `helm` step's `set` joined a list into one item | kubernetes | wrong answer | fixed |
| [install-steps-lacked-what-links-lead-to](install-steps-lacked-what-links-lead-to.md) | Install steps lacked the files that links lead to | kubernetes | wrong answer | fixed |
| [kind-load-refuses-an-oci-archive](kind-load-refuses-an-oci-archive.md) | `kind load` refused an OCI archive | kubernetes | wrong answer | fixed |
| [kubeadm-1.33-fails-preflight](kubeadm-1.33-fails-preflight.md) | kubeadm 1.33 refused a guest in its preflight check | kubernetes | wrong answer | fixed |
| [kubeadm-cannot-promote-a-learner](kubeadm-cannot-promote-a-learner.md) | A second control plane could not join over a slower network | kubernetes | wrong answer | fixed in the example |
| [node-labels-patch-removes-the-zone-label](node-labels-patch-removes-the-zone-label.md) | A patch of `node-labels` removed the zone's label | kubernetes | wrong answer | fixed |
| [one-skipped-test-fails-a-suite-that-has-faults](one-skipped-test-fails-a-suite-that-has-faults.md) | One skipped test failed a suite that had faults | kubernetes | wrong answer | fixed |
| [upgrade-of-one-of-three-control-planes-returns-early](upgrade-of-one-of-three-control-planes-returns-early.md) | An upgrade of one of three control planes returned early | kubernetes | wrong answer | fixed |
| [suite-of-expected-failures-counts-as-skipped](suite-of-expected-failures-counts-as-skipped.md) | A whole suite of expected failures counted as skipped | kubernetes | wrong answer | fixed |
| [upgrade-returns-before-the-control-plane-restarts](upgrade-returns-before-the-control-plane-restarts.md) | An upgrade returned just before the control plane restarted | kubernetes | wrong answer | fixed |
| [power-loss-in-an-upgrade-ends-the-control-plane](power-loss-in-an-upgrade-ends-the-control-plane.md) | A power loss in an upgrade ended the control plane for good | kubernetes | wrong answer | fixed |
| [pull-of-a-built-image-is-pretended](pull-of-a-built-image-is-pretended.md) | `docker pull` of an image that the episode builds was pretended | kubernetes | wrong answer | fixed |
| [readdress-of-a-node-fails-the-run](readdress-of-a-node-fails-the-run.md) | `readdress` of a Kubernetes node failed the run | kubernetes | wrong answer | fixed |
| [search-kills-the-registry](search-kills-the-registry.md) | A search of a Kubernetes episode killed the registry | kubernetes | wrong answer | fixed |
| [search-through-the-api-hits-the-registry](search-through-the-api-hits-the-registry.md) | A search that came through the API could hit the registry | kubernetes | wrong answer | fixed |
| [shutdown-of-a-kubernetes-node-kills-its-pods](shutdown-of-a-kubernetes-node-kills-its-pods.md) | A shutdown of a Kubernetes node killed its pods | kubernetes | wrong answer | fixed |
| [time-before-1970-stops-a-test](time-before-1970-stops-a-test.md) | A time before 1970 stopped a test | kubernetes | wrong answer | fixed |
| [url-is-never-fetched-again](url-is-never-fetched-again.md) | A URL that was in use was never fetched again | kubernetes | wrong answer | fixed |
| [virtual-environment-behind-a-link-did-not-run](virtual-environment-behind-a-link-did-not-run.md) | A virtual environment behind a link did not run | kubernetes | wrong answer | fixed |
| [wait-for-log-matches-a-line-from-before-hit-pods](wait-for-log-matches-a-line-from-before-hit-pods.md) | `wait_for_log` matched a line from before `hit_pods` | kubernetes | false pass | fixed |
| [watch-fails-on-the-examples-old-etcd](watch-fails-on-the-examples-old-etcd.md) | Watches failed on the example's old etcd | kubernetes | wrong answer | fixed |
| [wiped-control-plane-and-balancer-make-a-second-cluster](wiped-control-plane-and-balancer-make-a-second-cluster.md) | A wiped control plane and balancer made a second cluster | kubernetes | wrong answer | fixed |
| [wiped-control-plane-makes-a-second-cluster](wiped-control-plane-makes-a-second-cluster.md) | A wiped control plane made a second cluster while the late ones were cut off | kubernetes | wrong answer | fixed |
| [each-file-asked-python-where-it-lives](each-file-asked-python-where-it-lives.md) | A command took a third of a second for each file of a suite before it submitted any | kubernetes | slow | fixed |
| [unused-crate-below-the-top-has-a-shell-suite-refused](unused-crate-below-the-top-has-a-shell-suite-refused.md) | An unused crate had a suite of the shell refused | kubernetes | lesser | fixed |
| [second-cargo-workspace-has-the-suite-refused](second-cargo-workspace-has-the-suite-refused.md) | A second Cargo workspace had the suite refused | kubernetes | lesser | fixed |
| [tutorial-understates-the-cache-by-half](tutorial-understates-the-cache-by-half.md) | The Kubernetes tutorial understated the cache by half | kubernetes | lesser | fixed |
| [batch-counts-a-skipped-test-as-passed](batch-counts-a-skipped-test-as-passed.md) | A farm counted a skipped test as passed | kubernetes | lesser | fixed |
| [clue-goes-by-the-exit-code-alone](clue-goes-by-the-exit-code-alone.md) | A finished job was named as a crash, and a server that kept exiting with 0 was not | kubernetes | lesser | fixed |
| [wiped-node-gives-back-volumes-that-only-root-can-write](wiped-node-gives-back-volumes-that-only-root-can-write.md) | A wiped node gave back volumes that only root could write to | kubernetes | wrong answer | fixed |
| [kind-files-with-empty-keys-are-refused](kind-files-with-empty-keys-are-refused.md) | Kind files with empty keys were refused | kubernetes | lesser | fixed |

## Images and uploads

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [cleaned-agent-cache-changes-verdicts](cleaned-agent-cache-changes-verdicts.md) | A cleaner of caches changes verdicts | images | false pass | fixed |
| [cleaner-during-a-download-is-sealed-in](cleaner-during-a-download-is-sealed-in.md) | What a cleaner takes during a download is sealed as whole | images | false pass | fixed |
| [exec-in-a-cleaned-cluster-passes](exec-in-a-cleaned-cluster-passes.md) | A cluster whose files a cleaner took goes on answering | images | false pass | fixed |
| [altered-upload-is-never-replaced](altered-upload-is-never-replaced.md) | An altered upload was never replaced by a good one | images | wrong answer | fixed |
| [archive-of-two-platforms-from-an-arm-machine-is-refused](archive-of-two-platforms-from-an-arm-machine-is-refused.md) | An archive of two platforms from an ARM machine was refused | images | wrong answer | fixed |
| [boot-replaces-an-images-file-or-link](boot-replaces-an-images-file-or-link.md) | A boot replaced an image's file or link with an empty folder | images | wrong answer | fixed |
| [cached-pinned-image-fails-at-a-rate-limit](cached-pinned-image-fails-at-a-rate-limit.md) | A cached, pinned image failed at a rate limit | images | wrong answer | fixed |
| [cleaned-shelf-gives-member-missing-files](cleaned-shelf-gives-member-missing-files.md) | A partly cleaned shelf gave a member missing files | images | wrong answer | fixed |
| [clock-step-makes-two-runs-fail-each-other](clock-step-makes-two-runs-fail-each-other.md) | After a step of the clock, two commands fail each other's clusters | images | wrong answer | fixed |
| [files-entry-fails-the-cluster](files-entry-fails-the-cluster.md) | Some entries of `files` failed the cluster | images | wrong answer | fixed |
| [hard-links-in-the-base-come-apart](hard-links-in-the-base-come-apart.md) | Hard links in images and `files` came apart | images | wrong answer | fixed |
| [image-folder-replaced-by-file-refused](image-folder-replaced-by-file-refused.md) | An image in which a file replaces a folder was refused | images | wrong answer | fixed |
| [image-loses-files-after-a-sized-folder](image-loses-files-after-a-sized-folder.md) | An image lost the files after a folder or link with a size | images | wrong answer | fixed |
| [image-of-another-repository-runs](image-of-another-repository-runs.md) | An image of another repository ran in place of a missing one | images | wrong answer | fixed |
| [image-owner-lost-beside-line-feed](image-owner-lost-beside-line-feed.md) | An image's file lost its owner beside a line feed | images | wrong answer | fixed |
| [image-sparse-file-misread](image-sparse-file-misread.md) | A sparse file in an image was garbled | images | wrong answer | fixed |
| [image-workdir-with-slash-fails](image-workdir-with-slash-fails.md) | An image's `WorkingDir` of `/app/` was `cluster-failed` | images | wrong answer | fixed |
| [image-zstd-layer-with-leading-frame-refused](image-zstd-layer-with-leading-frame-refused.md) | A zstd layer that starts with a skippable frame was refused | images | wrong answer | fixed |
| [old-shelf-keeps-rewritten-links](old-shelf-keeps-rewritten-links.md) | The shelf of 82a61bc went on giving archives with rewritten links | images | wrong answer | fixed |
| [older-of-two-archives-runs-silently](older-of-two-archives-runs-silently.md) | The older of two archives of one name ran with no word | images | wrong answer | fixed |
| [opaque-whiteout-makes-no-folder](opaque-whiteout-makes-no-folder.md) | A lone opaque whiteout made no folder | images | wrong answer | fixed |
| [pinned-digest-runs-another-image](pinned-digest-runs-another-image.md) | A pinned digest ran another image | images | wrong answer | fixed |
| [registry-gives-a-later-processors-variant](registry-gives-a-later-processors-variant.md) | A registry gave the variant for a later processor | images | wrong answer | fixed |
| [replaced-etc-file-stays-old](replaced-etc-file-stays-old.md) | Guests kept an old `/etc/passwd` and `ld.so.cache` until the agent restarted | images | wrong answer | fixed |
| [root-folder-loses-its-fifos](root-folder-loses-its-fifos.md) | A root folder lost its FIFOs | images | wrong answer | fixed |
| [seal-breaks-by-itself-on-an-overlay](seal-breaks-by-itself-on-an-overlay.md) | A seal breaks by itself on an overlay | images | wrong answer | fixed |
| [shelf-misses-a-later-mapping-on-tmpfs](shelf-misses-a-later-mapping-on-tmpfs.md) | The shelf missed a later mapping of a file on `tmpfs` | images | wrong answer | fixed |
| [shelf-misses-stores-through-a-mapping](shelf-misses-stores-through-a-mapping.md) | The shelf gave an old copy of a file that was changed through a mapping | images | wrong answer | fixed |
| [shelf-shared-with-the-last-release-fails-its-runs](shelf-shared-with-the-last-release-fails-its-runs.md) | A shelf that is shared with the last release fails that release's runs | images | wrong answer | fixed |
| [tag-of-one-image-is-taken-for-anothers-name](tag-of-one-image-is-taken-for-anothers-name.md) | One image's tag was taken for another's name | images | wrong answer | fixed |
| [stopped-command-keeps-the-shelf-locked](stopped-command-keeps-the-shelf-locked.md) | A held lock on the shelf hung every run with a `fork_at` | images | hang | fixed |
| [many-entries-of-files-took-minutes](many-entries-of-files-took-minutes.md) | 30,000 entries of `files` were not submitted within 30 s | images | slow | fixed |
| [run-uploads-its-own-results](run-uploads-its-own-results.md) | `run` uploaded its own results | images | slow | fixed |
| [upload-that-cannot-be-unpacked-is-blamed-on-the-hosts](upload-that-cannot-be-unpacked-is-blamed-on-the-hosts.md) | An upload that could not be unpacked was blamed on the hosts | images | slow | fixed |
| [link-targets-are-rewritten](link-targets-are-rewritten.md) | A link's target was rewritten on its way into a member | images | lesser | fixed |
| [one-503-ends-a-pull](one-503-ends-a-pull.md) | One 503 from a registry ended a pull | images | lesser | fixed |
| [pinned-image-in-a-joint-archive-cannot-be-named](pinned-image-in-a-joint-archive-cannot-be-named.md) | A pinned image in an archive of several could not be named | images | lesser | fixed |
| [podman-login-is-not-found](podman-login-is-not-found.md) | Podman's login was not found | images | lesser | fixed |
| [sockets-and-devices-are-dropped-silently](sockets-and-devices-are-dropped-silently.md) | A folder's sockets and devices were left out with no word | images | lesser | fixed |

## Commands on live clusters

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [broken-core-replaces-the-old-one](broken-core-replaces-the-old-one.md) | A `core` that broke off destroyed the old file | streams | loss | fixed |
| [core-that-does-not-fit-destroys-its-cluster](core-that-does-not-fit-destroys-its-cluster.md) | A core that did not fit destroyed its cluster | streams | loss | fixed |
| [cp-of-run-folder-destroys-cluster](cp-of-run-folder-destroys-cluster.md) | `cp` of `/run` panicked the guest's kernel | streams | loss | fixed |
| [cp-replaces-a-pipe-or-device](cp-replaces-a-pipe-or-device.md) | `cp` replaced a pipe, a device or a link with a plain file | streams | loss | fixed |
| [cp-to-a-descriptor-replaces-its-file](cp-to-a-descriptor-replaces-its-file.md) | `cp` to `/dev/fd/3` replaced the file behind it | streams | loss | fixed |
| [cp-to-a-descriptor-that-it-was-not-given](cp-to-a-descriptor-that-it-was-not-given.md) | `cp` mistook descriptors that it had not been given | streams | loss | fixed |
| [cp-to-stdout-replaces-the-redirected-file](cp-to-stdout-replaces-the-redirected-file.md) | `cp` to `/dev/stdout` replaced the file that the output went to | streams | loss | fixed |
| [cut-download-looks-whole-behind-nginx](cut-download-looks-whole-behind-nginx.md) | A cut download looked whole behind nginx | streams | loss | fixed |
| [drivers-exec-cuts-output-and-exits-with-0](drivers-exec-cuts-output-and-exits-with-0.md) | A driver's `exec` cut its output and exited with 0 | streams | loss | fixed |
| [exec-cuts-a-childs-large-output-for-a-slow-caller](exec-cuts-a-childs-large-output-for-a-slow-caller.md) | `exec` cut a child's late output with no word | streams | loss | fixed |
| [exec-drops-output-after-a-childs-silence](exec-drops-output-after-a-childs-silence.md) | `exec` exits with 0 and drops what a child writes after a silence | streams | loss | fixed |
| [exec-drops-output-that-goes-through-tee](exec-drops-output-that-goes-through-tee.md) | `exec` dropped output that went through `tee` | streams | loss | fixed |
| [exec-exits-0-with-its-output-cut](exec-exits-0-with-its-output-cut.md) | `exec` exited 0 with its output cut | streams | loss | fixed |
| [exec-loses-a-setsid-childs-output-when-the-members-command-ends](exec-loses-a-setsid-childs-output-when-the-members-command-ends.md) | `exec` lost the output of a child in another session when the member's command ended | streams | loss | fixed |
| [exec-loses-its-childrens-output-when-the-members-command-ends](exec-loses-its-childrens-output-when-the-members-command-ends.md) | `exec` lost its children's output when the member's command ended | streams | loss | fixed |
| [exec-under-su-drops-output](exec-under-su-drops-output.md) | `exec` dropped output behind a filter that a daemon shares | streams | loss | fixed |
| [forward-drops-input-after-servers-half-close](forward-drops-input-after-servers-half-close.md) | `forward` dropped a client's bytes after the server's half-close | streams | loss | fixed |
| [forward-resets-a-reply-that-was-whole](forward-resets-a-reply-that-was-whole.md) | `forward` reset a reply that was whole | streams | loss | fixed |
| [hold-kills-what-its-command-did-not-start](hold-kills-what-its-command-did-not-start.md) | `hold` killed what its command had not started | streams | loss | fixed |
| [proxy-time-out-on-the-lifeline-kills-a-living-exec](proxy-time-out-on-the-lifeline-kills-a-living-exec.md) | A proxy's time-out on the lifeline killed a living `exec` | streams | loss | fixed |
| [slow-reader-cuts-exec-and-logs](slow-reader-cuts-exec-and-logs.md) | A reader that paused for 8 s was cut off | streams | loss | fixed |
| [slow-reader-loses-survivors-last-lines](slow-reader-loses-survivors-last-lines.md) | A slow reader of a lost cluster's logs missed the survivors' last lines | streams | loss | fixed |
| [exec-at-an-episodes-end-passes-on-a-cleaned-member](exec-at-an-episodes-end-passes-on-a-cleaned-member.md) | `exec` at an episode's end passed on a cleaned member | streams | false pass | fixed |
| [exec-passes-on-a-cleaned-member-of-another-host](exec-passes-on-a-cleaned-member-of-another-host.md) | `exec` passed on the answer of a cleaned member of another host | streams | false pass | fixed |
| [forward-block-ends-well-on-a-cleaned-member](forward-block-ends-well-on-a-cleaned-member.md) | A `forward` block ended well on a cleaned member | streams | false pass | fixed |
| [hold-of-a-running-cluster-ends-well-on-a-cleaned-member](hold-of-a-running-cluster-ends-well-on-a-cleaned-member.md) | A hold of a running cluster ended well on a cleaned member | streams | false pass | fixed |
| [logs-of-a-lost-cluster-look-whole](logs-of-a-lost-cluster-look-whole.md) | The logs of a cluster that lost a host looked whole | streams | false pass | fixed |
| [logs-until-hides-a-host-that-is-lost-meanwhile](logs-until-hides-a-host-that-is-lost-meanwhile.md) | `logs --until` hid a host that was lost as it began | streams | false pass | fixed |
| [core-changes-the-run](core-changes-the-run.md) | `core` changed the run | streams | wrong answer | fixed |
| [cp-after-a-restart-gives-an-empty-volume](cp-after-a-restart-gives-an-empty-volume.md) | `cp` just after a restart gave an empty volume | streams | wrong answer | fixed |
| [drivers-exec-loses-its-exit-code-at-a-shutdown](drivers-exec-loses-its-exit-code-at-a-shutdown.md) | A driver's `exec` lost its exit code at a shutdown | streams | wrong answer | fixed |
| [exec-in-a-trunk-changes-its-branches](exec-in-a-trunk-changes-its-branches.md) | `exec` in a batch's trunk changed its branches' verdicts | streams | wrong answer | fixed |
| [exec-kills-the-daemon-of-a-command-that-has-exited](exec-kills-the-daemon-of-a-command-that-has-exited.md) | `exec` killed the daemon of a command that had exited | streams | wrong answer | fixed |
| [exec-loses-its-exit-code-while-it-waits-for-children](exec-loses-its-exit-code-while-it-waits-for-children.md) | `exec` lost its exit code while it waited for children | streams | wrong answer | fixed |
| [exec-of-a-udp-server-now-fails](exec-of-a-udp-server-now-fails.md) | `exec` failed for a server of datagrams, or a loop with a log | streams | wrong answer | fixed |
| [exec-refused-with-503-has-run](exec-refused-with-503-has-run.md) | An `exec` that was answered with 503 had run | streams | wrong answer | fixed |
| [exec-tears-small-writes](exec-tears-small-writes.md) | `exec` tore writes of less than `PIPE_BUF` | streams | wrong answer | fixed |
| [follow-until-drops-lines-of-spread-cluster](follow-until-drops-lines-of-spread-cluster.md) | `logs --follow --until` dropped lines of a spread cluster | streams | wrong answer | fixed |
| [forward-dies-with-many-connections](forward-dies-with-many-connections.md) | `forward` died at about 270 connections | streams | wrong answer | fixed |
| [forward-misses-a-server-on-the-ipv6-address](forward-misses-a-server-on-the-ipv6-address.md) | `forward` missed a server on the member's IPv6 address | streams | wrong answer | fixed |
| [forward-reaches-another-members-server](forward-reaches-another-members-server.md) | `forward` reached another member's server | streams | wrong answer | fixed |
| [forward-turns-reset-into-clean-end](forward-turns-reset-into-clean-end.md) | `forward` turned a reset into a clean end | streams | wrong answer | fixed |
| [hold-is-lost-on-a-slow-store](hold-is-lost-on-a-slow-store.md) | A hold was lost on a slow store | streams | wrong answer | fixed |
| [hold-replies-give-stale-clock](hold-replies-give-stale-clock.md) | A spread cluster's hold replies were seconds behind its clock | streams | wrong answer | fixed |
| [java-cannot-read-the-input-of-exec](java-cannot-read-the-input-of-exec.md) | Java could not read the input of `exec` | streams | wrong answer | fixed |
| [logs-follow-ends-early-after-an-outage-and-a-move](logs-follow-ends-early-after-an-outage-and-a-move.md) | `logs --follow` ended early after an outage and a move | streams | wrong answer | fixed |
| [paused-cluster-warps-when-a-forward-client-closes](paused-cluster-warps-when-a-forward-client-closes.md) | A paused cluster warped when a `forward` client closed | streams | wrong answer | fixed |
| [proxys-error-ends-a-holds-renewals](proxys-error-ends-a-holds-renewals.md) | One error from a proxy ended a hold's renewals | streams | wrong answer | fixed |
| [proxys-time-out-ends-forward](proxys-time-out-ends-forward.md) | A proxy's time-out ended `forward` | streams | wrong answer | fixed |
| [reply-handed-to-another-thread-is-warped-over](reply-handed-to-another-thread-is-warped-over.md) | A reply that was handed to another thread was warped over | streams | wrong answer | fixed |
| [reply-passes-its-own-pause](reply-passes-its-own-pause.md) | `resume --until` gave a later time, or `running`, if another caller ran the cluster at once | streams | wrong answer | fixed |
| [resume-that-is-paused-short-exits-with-0](resume-that-is-paused-short-exits-with-0.md) | `resume --until` exited with 0 when another caller paused the cluster first | streams | wrong answer | fixed |
| [server-never-hears-that-its-forward-client-has-gone](server-never-hears-that-its-forward-client-has-gone.md) | A server never heard that its `forward` client had gone | streams | wrong answer | fixed |
| [space-after-comma-splits-a-partitions-side](space-after-comma-splits-a-partitions-side.md) | A space after a comma split a partition's side | streams | wrong answer | fixed |
| [stalled-reply-is-warped-over](stalled-reply-is-warped-over.md) | A reply that stalled was warped over on the way to an `--until` | streams | wrong answer | fixed |
| [advance-in-a-forward-block-hangs-beside-new-connections](advance-in-a-forward-block-hangs-beside-new-connections.md) | `advance` in a `forward` block hung if a client connected as it ended | streams | hang | fixed |
| [dead-exec-caller-holds-cluster-for-ever](dead-exec-caller-holds-cluster-for-ever.md) | A dead caller with unread input held its cluster for ever | streams | hang | fixed |
| [exec-hangs-on-a-cluster-paused-after-its-exit](exec-hangs-on-a-cluster-paused-after-its-exit.md) | `exec` waited on a cluster that was paused after its command's exit | streams | hang | fixed |
| [exec-hangs-on-a-member-frozen-after-its-exit](exec-hangs-on-a-member-frozen-after-its-exit.md) | `exec` hung on a member that was frozen after the command's exit | streams | hang | fixed |
| [following-a-quiet-log-never-ends](following-a-quiet-log-never-ends.md) | `logs --follow --until` did not end on a quiet cluster | streams | hang | fixed |
| [hold-beside-a-command-stands-still](hold-beside-a-command-stands-still.md) | A hold stood still once another caller's command had ended | streams | hang | fixed |
| [hold-hangs-with-sigchld-blocked](hold-hangs-with-sigchld-blocked.md) | `hold` never ended if its parent had blocked `SIGCHLD` | streams | hang | fixed |
| [hold-ignores-ctrl-c-across-a-cut-link](hold-ignores-ctrl-c-across-a-cut-link.md) | `hold` ignored Ctrl-C across a cut link | streams | hang | fixed |
| [hold-never-reaps-its-commands-daemons](hold-never-reaps-its-commands-daemons.md) | `hold` never reaped its command's daemons | streams | hang | fixed |
| [kept-alive-client-hangs-after-resume-until](kept-alive-client-hangs-after-resume-until.md) | A kept-alive client slowed `resume --until`, and then hung | streams | hang | fixed |
| [logs-of-large-ended-cluster-never-come](logs-of-large-ended-cluster-never-come.md) | The logs of a large ended cluster never came from a slow store | streams | hang | fixed |
| [many-log-followers-stop-an-agent](many-log-followers-stop-an-agent.md) | Many followers of a log stopped an agent | streams | hang | fixed |
| [overlapping-execs-hang-a-spread-cluster](overlapping-execs-hang-a-spread-cluster.md) | Overlapping commands hung a spread cluster, which could then run free | streams | hang | fixed |
| [paused-host-hangs-exec-logs-and-forward](paused-host-hangs-exec-logs-and-forward.md) | A paused host hung `exec`, `logs` and `forward` | streams | hang | fixed |
| [status-or-fault-hangs-as-an-exec-ends](status-or-fault-hangs-as-an-exec-ends.md) | A status or a fault hung as a command ended on a spread cluster | streams | hang | fixed |
| [statuses-starve-spread-cluster](statuses-starve-spread-cluster.md) | Eight callers who polled a spread cluster's status stopped it | streams | hang | fixed |
| [stopped-and-continued-hold-never-ends](stopped-and-continued-hold-never-ends.md) | A `hold` that was stopped and continued as it began never ended | streams | hang | fixed |
| [vanished-caller-that-had-stopped-reading-keeps-its-hold](vanished-caller-that-had-stopped-reading-keeps-its-hold.md) | A caller that vanished after it had stopped reading kept its hold for ten minutes | streams | hang | fixed |
| [vanished-exec-caller-holds-cluster-for-minutes](vanished-exec-caller-holds-cluster-for-minutes.md) | A caller that vanished held its cluster for minutes | streams | hang | narrowed |
| [closed-connection-holds-for-ever](closed-connection-holds-for-ever.md) | A connection that its client has closed holds until its server closes too | streams | slow | fixed |
| [closing-connections-stalls-a-cluster-with-many-folders](closing-connections-stalls-a-cluster-with-many-folders.md) | Closing forwarded connections stalls a cluster with many folders | streams | slow | fixed |
| [forwarder-is-slow-to-serve-again](forwarder-is-slow-to-serve-again.md) | A forwarder that had run out of descriptors was slow to serve again | streams | slow | fixed |
| [commands-outlast-their-terminal](commands-outlast-their-terminal.md) | SIGHUP left a hold's command running, and `run \| head` its batch | streams | lesser | fixed |
| [cp-and-core-panic-on-a-name-that-is-not-utf-8](cp-and-core-panic-on-a-name-that-is-not-utf-8.md) | `cp` and `core` panicked on a name that is not UTF-8 | streams | lesser | fixed |
| [cp-loses-times-and-modes](cp-loses-times-and-modes.md) | `cp` kept neither times nor all modes | streams | lesser | fixed |
| [cp-replaces-an-empty-folder](cp-replaces-an-empty-folder.md) | `cp` replaced an empty folder | streams | lesser | fixed |
| [cp-turns-early-times-into-1970](cp-turns-early-times-into-1970.md) | `cp` turned times before 1970 into 1970 | streams | lesser | fixed |
| [ctrl-c-of-hold-leaves-its-commands-children](ctrl-c-of-hold-leaves-its-commands-children.md) | Ctrl-C or Ctrl-\ of `hold` left its command's children running | streams | lesser | fixed |
| [exec-hangs-when-until-pauses-its-cluster](exec-hangs-when-until-pauses-its-cluster.md) | A command stands still once `--until` pauses its cluster, and the manual said otherwise | streams | lesser | manual corrected |
| [exec-panics-when-controller-restarts-during-input](exec-panics-when-controller-restarts-during-input.md) | `exec` panicked if its controller died during its input | streams | lesser | fixed |
| [exec-streams-refuse-some-pipe-calls](exec-streams-refuse-some-pipe-calls.md) | The streams of `exec` refused some calls that pipes take | streams | lesser | fixed |
| [fault-command-refuses-optional-after-a-bare-comma](fault-command-refuses-optional-after-a-bare-comma.md) | `fault` refused `optional` after a bare comma | streams | lesser | fixed |
| [fault-refuses-a-process-name-with-a-space](fault-refuses-a-process-name-with-a-space.md) | `fault` refused a process whose name has a space | streams | lesser | fixed |
| [killed-group-of-hold-leaves-a-daemon](killed-group-of-hold-leaves-a-daemon.md) | SIGKILL of `hold`'s whole group left a daemon | streams | lesser | fixed |
| [killed-hold-leaves-its-command-running](killed-hold-leaves-its-command-running.md) | SIGKILL or SIGQUIT of `hold` left its command running | streams | lesser | fixed |
| [logs-breaks-a-long-line-and-its-characters](logs-breaks-a-long-line-and-its-characters.md) | `logs` broke a long line and its characters | streams | lesser | fixed |
| [logs-since-drops-a-line-that-until-drops-too](logs-since-drops-a-line-that-until-drops-too.md) | A line was in neither `logs --since T` nor `logs --until T` | streams | lesser | fixed |
| [long-exec-says-the-farm-is-away](long-exec-says-the-farm-is-away.md) | A long `exec` said that the farm could not be reached | streams | lesser | fixed |
| [lost-hold-leaves-commands-children-running](lost-hold-leaves-commands-children-running.md) | A lost hold left its command's children running | streams | lesser | fixed |
| [optional-breaks-a-quoted-process-or-path](optional-breaks-a-quoted-process-or-path.md) | `optional` broke a quoted process or path | streams | lesser | fixed |
| [small-slips-of-cp-faults-and-fixtures](small-slips-of-cp-faults-and-fixtures.md) | Small slips of `cp`, faults in words, and fixtures | streams | lesser | fixed |

## Results and other commands

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [brief-collect-deletes-a-whole-copy-of-the-same-run](brief-collect-deletes-a-whole-copy-of-the-same-run.md) | `collect --brief` deleted a whole copy of the same run | results | loss | fixed |
| [cleaner-takes-a-members-output-and-the-run-exits-0](cleaner-takes-a-members-output-and-the-run-exits-0.md) | A cleaner took a member's output, and the run exited with 0 | results | loss | fixed |
| [collect-merges-episodes-of-one-name](collect-merges-episodes-of-one-name.md) | Two episodes of one name shared a folder | results | loss | fixed |
| [editing-one-result-spoils-the-others](editing-one-result-spoils-the-others.md) | An edit of one folder's upload spoiled all others | results | loss | fixed |
| [evidence-fills-the-disk-that-its-verdict-needs](evidence-fills-the-disk-that-its-verdict-needs.md) | Evidence filled the disk that its verdict needed | results | loss | fixed |
| [failed-print-before-a-signal-loses-results](failed-print-before-a-signal-loses-results.md) | A verdict that could not be printed ended the saving of results | results | loss | fixed |
| [hang-up-saves-only-the-first-running-episode](hang-up-saves-only-the-first-running-episode.md) | A hang-up, or Ctrl-C on `run \| tee`, saved only the first running episode | results | loss | fixed |
| [moved-results-lose-their-only-upload](moved-results-lose-their-only-upload.md) | Results that were moved lost their only upload | results | loss | fixed |
| [protected-results-are-half-deleted](protected-results-are-half-deleted.md) | Results that could not be replaced were half deleted | results | loss | fixed |
| [rerun-deletes-users-files](rerun-deletes-users-files.md) | A later run deleted the user's `.pcap`, `.core` and `.stdout` files | results | loss | fixed |
| [results-on-a-mount-are-silently-lost](results-on-a-mount-are-silently-lost.md) | `results` under a mount were left out with no notice | results | loss | fixed |
| [results-with-odd-names-overwrite-each-other](results-with-odd-names-overwrite-each-other.md) | Results whose names are not UTF-8 overwrote each other | results | loss | fixed |
| [run-deletes-folders-that-it-did-not-write](run-deletes-folders-that-it-did-not-write.md) | `run -o .` deleted the user's `uploads` and `results` | results | loss | fixed |
| [run-swallows-users-capture-files](run-swallows-users-capture-files.md) | `run` merged a user's `capture-*.pcap` into its own capture | results | loss | fixed |
| [running-branch-toml-deletes-it](running-branch-toml-deletes-it.md) | Running a `branch.toml` deleted it, and the failure's recording | results | loss | fixed |
| [second-collect-destroys-only-good-copy](second-collect-destroys-only-good-copy.md) | A second `collect` destroyed the only good copy | results | loss | fixed |
| [slow-reader-cancels-a-tied-batch](slow-reader-cancels-a-tied-batch.md) | A slow reader cancelled a tied batch | results | loss | fixed |
| [folder-run-skips-an-episode-that-has-only-a-test-table](folder-run-skips-an-episode-that-has-only-a-test-table.md) | A folder's run skipped an episode that has only a `[test]` table | results | false pass | fixed |
| [page-shows-untested-batches-as-green](page-shows-untested-batches-as-green.md) | The page showed untested and cancelled batches as green | results | false pass | fixed |
| [run-takes-verdicts-of-another-batch](run-takes-verdicts-of-another-batch.md) | `run` took the verdicts of a later batch of the same name | results | false pass | fixed |
| [small-slips-of-suites-causes-and-python](small-slips-of-suites-causes-and-python.md) | Small slips of suites, causes and the Python client | results | false pass | fixed |
| [suite-passes-without-a-folder-that-has-a-record-json](suite-passes-without-a-folder-that-has-a-record-json.md) | A suite passed without a folder that had the user's own `record.json` | results | false pass | fixed |
| [variable-1-10-becomes-1-1](variable-1-10-becomes-1-1.md) | `version = 1.10` ran version 1.1 | results | false pass | fixed |
| [collect-exits-0-with-lost-upload](collect-exits-0-with-lost-upload.md) | `collect` exited with 0 though an upload was lost | results | wrong answer | fixed |
| [copies-of-uploads-crowd-out-later-results](copies-of-uploads-crowd-out-later-results.md) | Copies of uploads took the room that later results needed | results | wrong answer | fixed |
| [deep-result-folder-fails-the-cluster](deep-result-folder-fails-the-cluster.md) | A long path in the results turned a pass into `cluster-failed` | results | wrong answer | fixed |
| [full-temporary-folder-stops-collect](full-temporary-folder-stops-collect.md) | A full temporary folder stopped `collect` | results | wrong answer | fixed |
| [interrupted-collect-mixes-runs-results](interrupted-collect-mixes-runs-results.md) | An interrupted `collect` mixed two runs' results | results | wrong answer | fixed |
| [suite-with-a-link-to-shared-parts-is-refused](suite-with-a-link-to-shared-parts-is-refused.md) | A suite with a link to shared parts was refused | results | wrong answer | fixed |
| [two-commands-mix-one-folder-of-results](two-commands-mix-one-folder-of-results.md) | Two commands mixed one folder of results | results | wrong answer | fixed |
| [run-that-is-told-to-stop-stays-for-an-hour](run-that-is-told-to-stop-stays-for-an-hour.md) | In an outage of the store, a `run` that was told to stop stayed for an hour | results | hang | fixed |
| [doctor-hangs-with-few-open-files](doctor-hangs-with-few-open-files.md) | `doctor` was silent for four minutes with 256 open files | results | slow | fixed |
| [only-failed-runs-brief-passes-again](only-failed-runs-brief-passes-again.md) | `--only-failed` ran the passes of a `--brief` run again | results | slow | fixed |
| [small-files-make-check-run-out-of-memory-or-time](small-files-make-check-run-out-of-memory-or-time.md) | Small files made `check` run out of memory or time | results | slow | fixed |
| [api-ignores-unknown-query-and-body](api-ignores-unknown-query-and-body.md) | The API ignored queries and bodies where it took none | results | lesser | fixed |
| [branch-forgets-its-lost-attempts](branch-forgets-its-lost-attempts.md) | A cancelled branch's report forgot its lost attempts | results | lesser | fixed |
| [cancelled-episode-without-warps-is-called-lost](cancelled-episode-without-warps-is-called-lost.md) | A cancelled episode with no warp log was called lost | results | lesser | fixed |
| [check-blames-the-service-for-a-name-that-is-not-utf-8](check-blames-the-service-for-a-name-that-is-not-utf-8.md) | `check --json` blamed the service for a name that is not UTF-8 | results | lesser | fixed |
| [collect-drops-kept-warp-logs](collect-drops-kept-warp-logs.md) | `collect` dropped warp logs that were asked for | results | lesser | fixed |
| [collect-drops-the-warp-logs-of-an-old-batch](collect-drops-the-warp-logs-of-an-old-batch.md) | `collect` dropped the warp logs of a batch that 82a61bc had run | results | lesser | fixed |
| [doctor-fails-with-a-relative-tmpdir](doctor-fails-with-a-relative-tmpdir.md) | `doctor` failed its trial if `TMPDIR` was relative | results | lesser | fixed |
| [doctor-fails-without-tmpdir](doctor-fails-without-tmpdir.md) | `doctor` gave no finding if `TMPDIR` was missing | results | lesser | fixed |
| [earlier-batches-come-from-no-boots](earlier-batches-come-from-no-boots.md) | An earlier release's batches came from 0 boots | results | lesser | fixed |
| [ended-views-hide-an-outage](ended-views-hide-an-outage.md) | Views of what had ended hid an outage | results | lesser | fixed |
| [explain-ranks-a-sleeper-first](explain-ranks-a-sleeper-first.md) | `explain` ranked a sleeping member above the one that cost most | results | lesser | fixed |
| [help-for-common-slips-misleads](help-for-common-slips-misleads.md) | The help for slips in an episode file named Rust types, or pointed the wrong way | results | lesser | fixed |
| [host-with-a-stranded-cluster-looks-empty](host-with-a-stranded-cluster-looks-empty.md) | `hosts` left out a cluster whose episode could not be read | results | lesser | fixed |
| [interrupt-hides-failure-to-save](interrupt-hides-failure-to-save.md) | After Ctrl-C, a failure to save was not told | results | lesser | fixed |
| [json-flag-gives-text-for-bad-arguments](json-flag-gives-text-for-bad-arguments.md) | With `--json`, a bad argument's error was plain text | results | lesser | fixed |
| [later-episode-is-called-damaged](later-episode-is-called-damaged.md) | A later release's episode was called damaged | results | lesser | fixed |
| [log-search-reads-colour-codes](log-search-reads-colour-codes.md) | The page's search of a log read its colour codes | results | lesser | fixed |
| [lost-attempt-turns-into-not-found](lost-attempt-turns-into-not-found.md) | A watched episode turned into "Not found", and replays looked like recurrences | results | lesser | fixed |
| [metrics-count-a-trunks-warps-for-each-branch](metrics-count-a-trunks-warps-for-each-branch.md) | The metrics counted a trunk's warps for each branch | results | lesser | fixed |
| [page-search-misses-text-in-a-long-line](page-search-misses-text-in-a-long-line.md) | The page's search missed text in a long line | results | lesser | fixed |
| [run-advises-saving-a-snapshot-as-utf-8](run-advises-saving-a-snapshot-as-utf-8.md) | `run` advised saving a saved cluster as UTF-8 | results | lesser | fixed |
| [second-collect-of-a-search-counts-no-lost-members](second-collect-of-a-search-counts-no-lost-members.md) | A second `collect` of a search counted no lost members | results | lesser | fixed |
| [small-slips-of-collect-logs-and-python](small-slips-of-collect-logs-and-python.md) | Seven small answers of the clients were short or wrong | results | lesser | fixed |
| [small-slips-of-the-page](small-slips-of-the-page.md) | Six small slips of the page | results | lesser | fixed |
| [trunk-memory-0-is-refused](trunk-memory-0-is-refused.md) | `--trunk-memory 0` was refused | results | lesser | fixed |

## Python and pytest

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [ctrl-c-ends-pythons-local-farm](ctrl-c-ends-pythons-local-farm.md) | Ctrl-C ended the farm of `Farm.local()` while Python went on | python | loss | fixed |
| [python-hundred-waits-lose-every-cluster](python-hundred-waits-lose-every-cluster.md) | A hundred waiting Python threads lost every cluster | python | loss | fixed |
| [async-tear-downs-remove-hides-a-crash](async-tear-downs-remove-hides-a-crash.md) | A `remove()` in `asyncTearDown` hid a crash | python | false pass | fixed |
| [clean-ups-remove-hides-a-crash](clean-ups-remove-hides-a-crash.md) | A clean-up's `remove()` hid a crash from pytest | python | false pass | fixed |
| [crash-loop-passes-a-short-pytest-test](crash-loop-passes-a-short-pytest-test.md) | A crash loop passed a short pytest test | python | false pass | fixed |
| [crash-under-pytest-only-warns](crash-under-pytest-only-warns.md) | A crash or a missed fault under pytest was only a warning | python | false pass | fixed |
| [fixtures-report-excuses-its-test](fixtures-report-excuses-its-test.md) | A report that a pytest fixture got excused the test's broken assertion | python | false pass | fixed |
| [last-kill-of-a-test-is-not-in-the-record](last-kill-of-a-test-is-not-in-the-record.md) | A test's last `kill -9` was not yet in the record | python | false pass | fixed |
| [plugin-drops-what-tear-down-returns](plugin-drops-what-tear-down-returns.md) | The plugin dropped what a `tearDown` returned | python | false pass | fixed |
| [pytest-excuses-an-assertion-after-an-earlier-failure](pytest-excuses-an-assertion-after-an-earlier-failure.md) | A copy's report excused a later assertion, after any earlier failure | python | false pass | fixed |
| [pytest-is-silent-about-an-incomplete-fork](pytest-is-silent-about-an-incomplete-fork.md) | pytest was silent about a fork that ended as `incomplete` | python | false pass | fixed |
| [pytest-misses-a-broken-assertion-in-teardown-or-after-a-copy](pytest-misses-a-broken-assertion-in-teardown-or-after-a-copy.md) | pytest missed an assertion that broke in a teardown, or after a copy's report | python | false pass | fixed |
| [pytest-misses-a-farm-from-getfixturevalue](pytest-misses-a-farm-from-getfixturevalue.md) | pytest misses a farm from `getfixturevalue` | python | false pass | fixed |
| [pytest-misses-a-forked-workers-cluster-with-no-block](pytest-misses-a-forked-workers-cluster-with-no-block.md) | pytest misses a forked worker's cluster that has no block | python | false pass | fixed |
| [pytest-misses-what-a-shared-pool-does](pytest-misses-what-a-shared-pool-does.md) | pytest misses what a shared pool does | python | false pass | fixed |
| [pytest-passes-a-broken-assertion-in-a-copy](pytest-passes-a-broken-assertion-in-a-copy.md) | pytest passed a broken assertion in a copy | python | false pass | fixed |
| [pytest-passes-a-crash-loop-beside-any-fault](pytest-passes-a-crash-loop-beside-any-fault.md) | pytest passed a crash loop beside any fault | python | false pass | fixed |
| [pytest-passes-if-a-block-ends-in-an-expected-error](pytest-passes-if-a-block-ends-in-an-expected-error.md) | pytest passed if a block ended in an expected error | python | false pass | fixed |
| [pytest-passes-once-its-forks-host-is-lost](pytest-passes-once-its-forks-host-is-lost.md) | pytest passed once its fork's host was lost | python | false pass | fixed |
| [pytest-passes-once-its-forks-lease-ran-out](pytest-passes-once-its-forks-lease-ran-out.md) | pytest passed once its fork's lease had run out | python | false pass | fixed |
| [pytest-passes-over-a-broken-assertion](pytest-passes-over-a-broken-assertion.md) | A pytest test passed though its cluster had broken an assertion | python | false pass | fixed |
| [pytest-passes-over-an-unfinished-assertion](pytest-passes-over-an-unfinished-assertion.md) | A pytest test passed over an unfinished assertion | python | false pass | fixed |
| [pytest-runs-other-files-for-a-linked-episode](pytest-runs-other-files-for-a-linked-episode.md) | pytest ran other files for a linked episode | python | false pass | fixed |
| [pytest-skip-or-xfail-hides-a-crash](pytest-skip-or-xfail-hides-a-crash.md) | A skip or an `xfail` hid a crash | python | false pass | fixed |
| [pytest-still-passes-some-broken-assertions](pytest-still-passes-some-broken-assertions.md) | pytest passed a child's copy, and an assertion that broke again | python | false pass | fixed |
| [python-gives-compose-an-old-environment](python-gives-compose-an-old-environment.md) | Python gave Compose an old environment | python | false pass | fixed |
| [python-run-gives-only-the-passes-of-a-killed-command](python-run-gives-only-the-passes-of-a-killed-command.md) | `farm.run` gave only the passes of a command that was killed | python | false pass | fixed |
| [python-run-hides-what-a-suite-skipped](python-run-hides-what-a-suite-skipped.md) | `farm.run` hid what a suite had skipped | python | false pass | fixed |
| [python-workers-get-each-others-verdicts](python-workers-get-each-others-verdicts.md) | Forked Python workers got each other's verdicts | python | false pass | fixed |
| [report-that-kills-a-forked-worker-excuses-the-crash](report-that-kills-a-forked-worker-excuses-the-crash.md) | A report that killed a forked worker excused the crash | python | false pass | fixed |
| [tear-down-checks-a-cluster-that-the-plugin-has-healed](tear-down-checks-a-cluster-that-the-plugin-has-healed.md) | A `tearDown` checked a cluster that the plugin had healed | python | false pass | fixed |
| [tear-downs-report-hides-a-crash](tear-downs-report-hides-a-crash.md) | A report that a `tearDown` gets hides a crash | python | false pass | fixed |
| [test-passes-before-its-aimed-fault-has-acted](test-passes-before-its-aimed-fault-has-acted.md) | A Python test passed though its aimed fault had not acted | python | false pass | fixed |
| [unittest-skip-hides-a-broken-assertion](unittest-skip-hides-a-broken-assertion.md) | A `TestCase`'s skip hid a broken assertion | python | false pass | fixed |
| [advance-beside-a-new-block-passes-its-time](advance-beside-a-new-block-passes-its-time.md) | Python's `advance_to` gave a later time if another thread began a block | python | wrong answer | fixed |
| [block-undoes-a-pause-that-cut-an-advance](block-undoes-a-pause-that-cut-an-advance.md) | A Python block undid a `pause()` that cut an `advance` short | python | wrong answer | fixed |
| [controller-restart-fails-a-sound-pytest-test](controller-restart-fails-a-sound-pytest-test.md) | A controller's restart failed a sound pytest test | python | wrong answer | fixed |
| [fault-that-acts-in-a-copy-fails-its-source](fault-that-acts-in-a-copy-fails-its-source.md) | A fault that acts in a copy fails its source's test | python | wrong answer | fixed |
| [fixtures-worker-gets-a-report-in-vain](fixtures-worker-gets-a-report-in-vain.md) | A worker that a fixture forked got a report in vain | python | wrong answer | fixed |
| [forward-block-leaves-the-cluster-running](forward-block-leaves-the-cluster-running.md) | A Python `forward` block left its cluster running for seconds | python | wrong answer | fixed |
| [plugin-keeps-a-test-case-alive](plugin-keeps-a-test-case-alive.md) | The plugin keeps a `TestCase` alive after its test | python | wrong answer | fixed |
| [pytest-boots-use-up-a-teams-cap](pytest-boots-use-up-a-teams-cap.md) | pytest's boots used up a team's cap | python | wrong answer | fixed |
| [pytest-errs-with-a-farm-for-each-test](pytest-errs-with-a-farm-for-each-test.md) | pytest had an error with a farm for each test | python | wrong answer | fixed |
| [pytest-fails-a-test-that-ends-before-a-planned-fault-acts](pytest-fails-a-test-that-ends-before-a-planned-fault-acts.md) | pytest failed a test that ended before its file's fault had acted | python | wrong answer | fixed |
| [pytest-fails-sound-tests-for-their-copies](pytest-fails-sound-tests-for-their-copies.md) | pytest failed sound tests for their copies | python | wrong answer | fixed |
| [pytest-gives-up-on-a-slow-client-that-has-recovered](pytest-gives-up-on-a-slow-client-that-has-recovered.md) | pytest gives up on a slow client that has recovered | python | wrong answer | fixed |
| [pytest-marks-with-unlike-vars-share-a-boot](pytest-marks-with-unlike-vars-share-a-boot.md) | pytest marks whose variables were `1`, `1.0` and `True` shared a boot | python | wrong answer | fixed |
| [pytest-runs-a-sound-test-into-the-default-duration](pytest-runs-a-sound-test-into-the-default-duration.md) | pytest ran a sound test into the default duration, and failed it | python | wrong answer | fixed |
| [pytest-runs-into-later-planned-faults](pytest-runs-into-later-planned-faults.md) | A pytest test runs into later planned faults | python | wrong answer | fixed |
| [python-block-beside-exec-lets-the-cluster-run-free](python-block-beside-exec-lets-the-cluster-run-free.md) | A Python block beside an `exec` left a paused cluster running free | python | wrong answer | fixed |
| [python-collect-of-a-search-raises-key-error](python-collect-of-a-search-raises-key-error.md) | Python's `collect` of a search raised `KeyError` | python | wrong answer | fixed |
| [python-cp-to-stdout-drops-the-file](python-cp-to-stdout-drops-the-file.md) | Python's `cp` to `/dev/stdout` dropped the file | python | wrong answer | fixed |
| [python-hold-is-never-renewed](python-hold-is-never-renewed.md) | Python never renewed a hold | python | wrong answer | fixed |
| [python-hold-says-lost-when-the-leader-restarts](python-hold-says-lost-when-the-leader-restarts.md) | Python's `hold()` says that it was lost when the leader restarts | python | wrong answer | fixed |
| [python-pause-in-a-block-is-undone-after-an-error](python-pause-in-a-block-is-undone-after-an-error.md) | A `pause()` in a Python block was undone after an earlier error | python | wrong answer | fixed |
| [python-renewer-sends-again-and-undoes-a-pause](python-renewer-sends-again-and-undoes-a-pause.md) | Python's renewer sends an overtaken request again, and undoes a pause | python | wrong answer | fixed |
| [python-request-that-was-given-up-lands-later](python-request-that-was-given-up-lands-later.md) | A request that the Python client had given up landed later | python | wrong answer | fixed |
| [python-start-returns-before-its-until](python-start-returns-before-its-until.md) | `farm.start` returned before its `until` | python | wrong answer | fixed |
| [python-wait-gives-up-at-a-second-restart](python-wait-gives-up-at-a-second-restart.md) | Python's `wait` gave up at a second restart | python | wrong answer | fixed |
| [teardown-inside-a-hold-is-judged-despite-remove](teardown-inside-a-hold-is-judged-despite-remove.md) | A teardown inside a hold is judged despite remove() | python | wrong answer | fixed |
| [wait-for-log-gives-half-a-line](wait-for-log-gives-half-a-line.md) | `wait_for_log` gave half a line | python | wrong answer | fixed |
| [wait-for-log-matches-output-from-before-fault](wait-for-log-matches-output-from-before-fault.md) | `wait_for_log` matched output from before the fault | python | wrong answer | fixed |
| [wait-for-log-overshoots-a-last-line-with-no-newline](wait-for-log-overshoots-a-last-line-with-no-newline.md) | `wait_for_log` ran past a last line with no newline | python | wrong answer | fixed |
| [wait-for-log-runs-on-after-a-pause](wait-for-log-runs-on-after-a-pause.md) | `wait_for_log` ran on after another thread's `pause()` | python | wrong answer | fixed |
| [wait-for-log-takes-an-old-half-line-at-a-later-kill](wait-for-log-takes-an-old-half-line-at-a-later-kill.md) | `wait_for_log` took an old half line at a later kill | python | wrong answer | fixed |
| [wait-for-log-takes-an-old-line-of-a-saved-cluster](wait-for-log-takes-an-old-line-of-a-saved-cluster.md) | `wait_for_log` took an old line of a saved cluster | python | wrong answer | fixed |
| [forked-child-hangs-as-it-leaves-a-forward-block](forked-child-hangs-as-it-leaves-a-forward-block.md) | A forked child hung as it left a `forward` block | python | hang | fixed |
| [pytest-pauses-a-cluster-under-a-fixtures-forward](pytest-pauses-a-cluster-under-a-fixtures-forward.md) | pytest paused a cluster under a fixture's `forward` | python | hang | fixed |
| [python-block-stands-still-after-a-cut-advance](python-block-stands-still-after-a-cut-advance.md) | A Python block stood still after an `advance` that a restart cut | python | hang | fixed |
| [python-forward-block-stops-running](python-forward-block-stops-running.md) | A Python `forward` block stopped running after a wait in it | python | hang | fixed |
| [python-hangs-for-ever-after-a-network-cut](python-hangs-for-ever-after-a-network-cut.md) | Python's `wait` never returned after a cut of the client's network | python | hang | fixed |
| [python-overlapping-blocks-stop-each-other](python-overlapping-blocks-stop-each-other.md) | The end of one Python block paused the cluster under another | python | hang | fixed |
| [python-wait-hangs-beside-exec](python-wait-hangs-beside-exec.md) | Python's `wait` hung beside an `exec` | python | hang | fixed |
| [python-wait-never-resumes-after-a-cut](python-wait-never-resumes-after-a-cut.md) | Python's `wait()` never resumed a cluster after a cut | python | hang | fixed |
| [interrupted-pytest-test-waits-for-a-silent-host](interrupted-pytest-test-waits-for-a-silent-host.md) | An interrupted pytest test waits for a silent host | python | slow | fixed |
| [pytest-waits-a-real-minute-after-each-test](pytest-waits-a-real-minute-after-each-test.md) | Pytest waited a real minute after each test | python | slow | fixed |
| [workers-forks-take-cubic-time](workers-forks-take-cubic-time.md) | Workers' forks took cubic time | python | slow | fixed |
| [dead-python-keeps-its-tied-batch-and-its-hold](dead-python-keeps-its-tied-batch-and-its-hold.md) | A dead Python kept its tied batch and its hold | python | lesser | fixed |
| [python-advance-after-the-end-has-no-report](python-advance-after-the-end-has-no-report.md) | Python's `advance` after the verdict had no report | python | lesser | fixed |
| [python-calls-a-wrong-token-unavailable](python-calls-a-wrong-token-unavailable.md) | Python called a wrong token `unavailable` | python | lesser | fixed |
| [python-cluster-ended-cannot-be-unpickled](python-cluster-ended-cannot-be-unpickled.md) | `ClusterEnded` could not be unpickled | python | lesser | fixed |
| [python-error-kind-is-unavailable-for-refusals](python-error-kind-is-unavailable-for-refusals.md) | Python called some refusals `unavailable` | python | lesser | fixed |
| [python-exec-and-start-do-not-wait-for-a-restart](python-exec-and-start-do-not-wait-for-a-restart.md) | Python's `exec` and `start` did not wait for a restart | python | lesser | fixed |
| [python-forward-calls-a-wrong-member-unavailable](python-forward-calls-a-wrong-member-unavailable.md) | Python's `forward` called a wrong member `unavailable` | python | lesser | fixed |
| [python-refuses-other-loopback-addresses](python-refuses-other-loopback-addresses.md) | Python refused other loopback addresses | python | lesser | fixed |
| [python-verdict-in-a-block-has-no-report](python-verdict-in-a-block-has-no-report.md) | A verdict in a Python block came with no report | python | lesser | fixed |
| [timed-out-python-run-leaves-its-batch-running](timed-out-python-run-leaves-its-batch-running.md) | A `farm.run` that timed out left its batch running | python | lesser | fixed |

## The object store

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [backup-on-seaweedfs-lacks-results-after-a-deletion](backup-on-seaweedfs-lacks-results-after-a-deletion.md) | A backup on SeaweedFS lacked results after a deletion | store | loss | fixed |
| [abandoned-backup-replaces-a-batch-of-the-same-name](abandoned-backup-replaces-a-batch-of-the-same-name.md) | A backup of a history that was given up replaced a batch of the same name | store | loss | fixed |
| [abandoned-backup-replaces-the-upgraded-log](abandoned-backup-replaces-the-upgraded-log.md) | A backup of a history that was given up replaced an upgrade's log | store | loss | fixed |
| [backup-during-a-fork-deletes-its-copies-results](backup-during-a-fork-deletes-its-copies-results.md) | A backup from the middle of a fork deletes its copies' results | store | loss | fixed |
| [backup-exits-0-without-an-ended-searchs-findings](backup-exits-0-without-an-ended-searchs-findings.md) | A backup exited with 0 without an ended search's findings | store | loss | fixed |
| [backup-from-before-upgrade-discards-the-log](backup-from-before-upgrade-discards-the-log.md) | Restoring a backup from before the upgrade discarded the log | store | loss | fixed |
| [backup-misses-a-searchs-lost-no-verdict-run](backup-misses-a-searchs-lost-no-verdict-run.md) | A backup misses a search's lost `no-verdict` run | store | loss | fixed |
| [backup-says-nothing-of-damaged-output](backup-says-nothing-of-damaged-output.md) | A backup said nothing of damaged output | store | loss | fixed |
| [backup-says-nothing-of-missing-results](backup-says-nothing-of-missing-results.md) | A backup says nothing of missing results | store | loss | fixed |
| [backup-that-is-run-again-hides-a-missing-result](backup-that-is-run-again-hides-a-missing-result.md) | A backup that was run again hid a missing result | store | loss | fixed |
| [backup-under-a-late-mount-takes-results](backup-under-a-late-mount-takes-results.md) | A backup beneath a late mount took results | store | loss | fixed |
| [backup-under-a-replaced-whole-disk-takes-results](backup-under-a-replaced-whole-disk-takes-results.md) | A backup beneath a replaced whole disk took results | store | loss | fixed |
| [bare-mount-point-with-the-home-on-it-is-a-new-farm](bare-mount-point-with-the-home-on-it-is-a-new-farm.md) | A bare mount point was a new farm if the home was on it, or by another name | store | loss | fixed |
| [batch-on-a-bare-mount-point-is-lost](batch-on-a-bare-mount-point-is-lost.md) | A batch that was accepted on a bare mount point was lost | store | loss | fixed |
| [batch-with-a-later-date-discards-the-log](batch-with-a-later-date-discards-the-log.md) | One stored date that was ahead made a restore discard the log | store | loss | fixed |
| [bit-flipped-in-a-read-condemns-an-intact-object](bit-flipped-in-a-read-condemns-an-intact-object.md) | A bit that was flipped in a read condemned an intact object | store | loss | fixed |
| [bit-flipped-in-a-signed-put-loses-a-result](bit-flipped-in-a-signed-put-loses-a-result.md) | A bit that flipped in a signed PUT lost a result | store | loss | fixed |
| [busy-farm-adopts-a-stand-in-for-its-moved-folder](busy-farm-adopts-a-stand-in-for-its-moved-folder.md) | A busy farm adopted a stand-in for its moved folder | store | loss | fixed |
| [cancel-before-late-mount-loses-verdicts](cancel-before-late-mount-loses-verdicts.md) | A cancel before a late mount lost every confirmed verdict of the batch | store | loss | fixed |
| [clashing-claims-leave-a-hole-in-the-log](clashing-claims-leave-a-hole-in-the-log.md) | A claim that S3 kept answering with 409 could leave a hole in the log | store | loss | fixed |
| [commit-is-confirmed-though-its-flush-failed](commit-is-confirmed-though-its-flush-failed.md) | A commit was confirmed though its flush had failed | store | loss | fixed |
| [controller-on-a-wrong-bucket-leads-a-second-farm](controller-on-a-wrong-bucket-leads-a-second-farm.md) | A controller on a wrong bucket led a second farm | store | loss | fixed |
| [controller-that-knows-of-a-rollback-stops-only-itself](controller-that-knows-of-a-rollback-stops-only-itself.md) | A controller that knew of a rollback stopped only itself | store | loss | fixed |
| [controller-without-its-notes-begins-a-farm-on-a-bare-mount](controller-without-its-notes-begins-a-farm-on-a-bare-mount.md) | A controller without its notes began a farm on a bare mount point | store | loss | fixed |
| [deletion-on-its-way-lands-after-a-restore](deletion-on-its-way-lands-after-a-restore.md) | A deletion that was on its way landed after a restore | store | loss | fixed |
| [deletion-that-is-held-up-outlasts-a-restore](deletion-that-is-held-up-outlasts-a-restore.md) | A deletion that is held up for over half a minute outlasts a restore | store | loss | fixed |
| [deposed-leader-sets-a-spare-back](deposed-leader-sets-a-spare-back.md) | A deposed leader could overwrite a search's spare snapshot | store | loss | fixed |
| [earlier-backup-turns-a-pass-into-cluster-failed](earlier-backup-turns-a-pass-into-cluster-failed.md) | An earlier backup turned a pass into `cluster-failed` | store | loss | fixed |
| [earlier-release-begins-a-second-farm-once-store-redb-has-gone](earlier-release-begins-a-second-farm-once-store-redb-has-gone.md) | An earlier release began a second farm once `store.redb` had gone | store | loss | fixed |
| [earlier-restore-takes-a-later-backups-search-findings](earlier-restore-takes-a-later-backups-search-findings.md) | Restoring an earlier backup first took a later one's findings | store | loss | fixed |
| [emptied-etcd-forgets-a-farm-with-another-under-its-prefix](emptied-etcd-forgets-a-farm-with-another-under-its-prefix.md) | An emptied etcd forgot a farm if another's prefix was under its own | store | loss | fixed |
| [empty-etcd-before-late-mount-forgets-the-farm](empty-etcd-before-late-mount-forgets-the-farm.md) | An empty etcd and a late mount together forgot the farm | store | loss | fixed |
| [empty-etcd-joins-the-leftover-log-of-an-empty-start](empty-etcd-joins-the-leftover-log-of-an-empty-start.md) | An empty etcd joined the leftover log of a start on empty stores | store | loss | fixed |
| [ended-cluster-loses-its-files-before-retention](ended-cluster-loses-its-files-before-retention.md) | An ended cluster's uploads were deleted before its results | store | loss | fixed |
| [etcd-member-on-old-disk-loses-batch](etcd-member-on-old-disk-loses-batch.md) | One etcd member on an old disk made the farm forget a confirmed batch | store | loss | fixed |
| [failed-catch-up-empties-etcd](failed-catch-up-empties-etcd.md) | A catch-up from a damaged log emptied etcd | store | loss | fixed |
| [farms-on-two-etcds-that-share-objects-become-one](farms-on-two-etcds-that-share-objects-become-one.md) | A new farm on an empty etcd took over another farm, and deleted its results | store | loss | fixed |
| [farms-that-share-objects-delete-each-others-results](farms-that-share-objects-delete-each-others-results.md) | Two farms on one object store deleted each other's results | store | loss | fixed |
| [forgotten-multipart-upload-fails-a-pass](forgotten-multipart-upload-fails-a-pass.md) | One 404 from S3 in an upload turned a pass into `cluster-failed` | store | loss | fixed |
| [halt-spoils-the-right-store-as-it-is-copied-back](halt-spoils-the-right-store-as-it-is-copied-back.md) | A controller's halt spoilt the right store as that was copied back | store | loss | fixed |
| [idle-old-controller-discards-the-log](idle-old-controller-discards-the-log.md) | An idle controller of the earlier release had the log discarded | store | loss | fixed |
| [lasting-500-counts-as-lost-data](lasting-500-counts-as-lost-data.md) | A lasting 500 counted as lost data | store | loss | fixed |
| [late-log-after-pre-upgrade-backup-drops-a-batch](late-log-after-pre-upgrade-backup-drops-a-batch.md) | A late log replaced what a backup from before the upgrade had accepted | store | loss | fixed |
| [late-mount-at-upgrade-strands-an-accepted-batch](late-mount-at-upgrade-strands-an-accepted-batch.md) | A late mount at the first start after an upgrade hid an accepted batch | store | loss | fixed |
| [late-mount-goes-unseen-if-a-controller-exports-the-folder](late-mount-goes-unseen-if-a-controller-exports-the-folder.md) | A late mount went unseen if one controller had the objects on its own disk | store | loss | fixed |
| [late-mount-of-the-data-folder-loses-batches](late-mount-of-the-data-folder-loses-batches.md) | A late mount of the data folder lost the batches that came after it | store | loss | fixed |
| [later-backup-is-replaced-by-an-earlier-ones-log](later-backup-is-replaced-by-an-earlier-ones-log.md) | A later backup of etcd was replaced by an earlier one's log | store | loss | fixed |
| [log-copied-under-a-leader-overwrites-its-entries](log-copied-under-a-leader-overwrites-its-entries.md) | A log that was copied back under a leader overwrote its entries unseen | store | loss | fixed |
| [objects-folder-swapped-by-rename-loses-a-batch](objects-folder-swapped-by-rename-loses-a-batch.md) | A batch lost its objects if their folder was swapped by a rename | store | loss | fixed |
| [old-copy-with-no-last-mark-takes-results](old-copy-with-no-last-mark-takes-results.md) | An old copy of the objects from before an upgrade took results | store | loss | fixed |
| [old-etcd-before-late-mount-splits-the-log](old-etcd-before-late-mount-splits-the-log.md) | An old etcd and a late mount together gave the log two histories | store | loss | fixed |
| [old-store-that-took-work-after-a-move-serves-on](old-store-that-took-work-after-a-move-serves-on.md) | A moved farm's old store serves on once it has taken work | store | loss | fixed |
| [one-flipped-bit-in-the-snapshot-loses-the-farm](one-flipped-bit-in-the-snapshot-loses-the-farm.md) | One flipped bit in the snapshot lost the farm | store | loss | fixed |
| [passing-500-makes-a-restore-drop-later-work](passing-500-makes-a-restore-drop-later-work.md) | A passing 500 made `restore --as-it-is` drop later work | store | loss | fixed |
| [paused-leader-deletes-restored-results](paused-leader-deletes-restored-results.md) | A paused leader deleted restored results | store | loss | fixed |
| [probe-passes-s3-that-lets-racing-writers-win](probe-passes-s3-that-lets-racing-writers-win.md) | The probe passed S3 servers that let racing writers both win | store | loss | fixed |
| [recent-backup-is-not-noticed](recent-backup-is-not-noticed.md) | A recent backup was not noticed, and later results were swept | store | loss | fixed |
| [repeated-deletion-spoils-a-restore](repeated-deletion-spoils-a-restore.md) | A repeated deletion spoilt a restore | store | loss | fixed |
| [repeated-deletion-takes-a-later-copys-results](repeated-deletion-takes-a-later-copys-results.md) | A repeated deletion took a later copy's results | store | loss | fixed |
| [restore-after-a-rolling-restart-kills-a-living-cluster](restore-after-a-rolling-restart-kills-a-living-cluster.md) | A restore after a rolling restart killed a living cluster | store | loss | fixed |
| [restore-brings-back-a-spent-drain-deadline-and-fails-a-cluster](restore-brings-back-a-spent-drain-deadline-and-fails-a-cluster.md) | A restore brought back a drain's spent deadline, and failed a cluster | store | loss | fixed |
| [restore-destroys-a-cluster-that-has-moved](restore-destroys-a-cluster-that-has-moved.md) | A restore destroyed a cluster that had moved | store | loss | fixed |
| [restore-into-a-folder-sets-back-the-live-farm](restore-into-a-folder-sets-back-the-live-farm.md) | A restore into a folder set back the live farm | store | loss | fixed |
| [restore-into-a-lost-store-kills-a-cluster-that-has-moved](restore-into-a-lost-store-kills-a-cluster-that-has-moved.md) | A restore of a lost store killed a cluster that had moved | store | loss | fixed |
| [restore-keeps-a-verdict-without-its-output](restore-keeps-a-verdict-without-its-output.md) | A restore kept a verdict without its output | store | loss | fixed |
| [restore-keeps-old-places-of-a-spread-cluster-and-fails-its-pass](restore-keeps-old-places-of-a-spread-cluster-and-fails-its-pass.md) | A restore kept the old places of a spread cluster | store | loss | fixed |
| [restore-mends-only-some-of-several-swapped-clusters](restore-mends-only-some-of-several-swapped-clusters.md) | A restore mended only some of several swapped clusters | store | loss | fixed |
| [restore-of-a-backup-taken-in-a-drain-rolls-a-cluster-back](restore-of-a-backup-taken-in-a-drain-rolls-a-cluster-back.md) | A restore of a backup that was taken in a drain rolls a cluster back | store | loss | fixed |
| [restore-of-a-lost-store-rolls-a-moved-cluster-back](restore-of-a-lost-store-rolls-a-moved-cluster-back.md) | A restore of a lost store rolls a moved cluster back | store | loss | fixed |
| [restore-of-a-whole-store-fails-a-moving-cluster](restore-of-a-whole-store-fails-a-moving-cluster.md) | A restore of a whole store fails a cluster that is moving | store | loss | fixed |
| [restore-replaces-another-farm-that-has-no-batch](restore-replaces-another-farm-that-has-no-batch.md) | A restore replaced another farm that had no batch | store | loss | fixed |
| [restore-says-try-again-though-the-farm-serves](restore-says-try-again-though-the-farm-serves.md) | A restore said to try again though the farm served | store | loss | fixed |
| [restore-that-is-run-again-drops-every-token](restore-that-is-run-again-drops-every-token.md) | A restore that was run again dropped every token | store | loss | fixed |
| [restore-wakes-an-old-copy-while-its-new-host-is-away](restore-wakes-an-old-copy-while-its-new-host-is-away.md) | A restore wakes an old copy while its new host is away | store | loss | fixed |
| [restored-mark-hides-an-old-store](restored-mark-hides-an-old-store.md) | Copying a backup over the objects hid that the store was old | store | loss | fixed |
| [restored-results-are-deleted-at-once](restored-results-are-deleted-at-once.md) | Restored results were deleted at once | store | loss | fixed |
| [search-on-a-restored-store-forgets-its-latest-snapshot](search-on-a-restored-store-forgets-its-latest-snapshot.md) | After a cold restore, a search's reported failure was gone | store | loss | fixed |
| [second-restore-reuses-the-gap-and-drops-a-batch](second-restore-reuses-the-gap-and-drops-a-batch.md) | A second restore of one backup reused the first one's numbers | store | loss | fixed |
| [second-upgrade-drops-verdicts-of-a-running-batch](second-upgrade-drops-verdicts-of-a-running-batch.md) | A second upgrade dropped the verdicts of a running batch | store | loss | fixed |
| [second-upgrade-restores-a-stale-log](second-upgrade-restores-a-stale-log.md) | A second upgrade restored the first one's log | store | loss | fixed |
| [slow-backup-loses-a-running-search](slow-backup-loses-a-running-search.md) | A slow backup had no snapshot of a running search | store | loss | fixed |
| [slow-backup-names-findings-that-it-lacks](slow-backup-names-findings-that-it-lacks.md) | A slow backup of a running search named findings that it lacked | store | loss | fixed |
| [stale-copy-under-a-late-mount-takes-results](stale-copy-under-a-late-mount-takes-results.md) | An old copy of the objects under a late mount took results | store | loss | fixed |
| [stale-note-in-the-home-hides-the-one-in-var-tmp](stale-note-in-the-home-hides-the-one-in-var-tmp.md) | A stale note in the home hid the one in `/var/tmp` | store | loss | fixed |
| [stalled-restore-wakes-and-drops-later-work](stalled-restore-wakes-and-drops-later-work.md) | A stalled restore woke and dropped later work | store | loss | fixed |
| [store-lost-during-a-second-move-fails-the-cluster](store-lost-during-a-second-move-fails-the-cluster.md) | A store that is lost during a second move fails the cluster | store | loss | fixed |
| [store-lost-during-a-second-moves-transfer-loses-the-cluster](store-lost-during-a-second-moves-transfer-loses-the-cluster.md) | A store that is lost during a second move's transfer loses the cluster | store | loss | fixed |
| [store-that-loses-its-last-second-is-served](store-that-loses-its-last-second-is-served.md) | A store that lost its last second was served | store | loss | fixed |
| [trial-restore-is-later-taken-for-the-farm](trial-restore-is-later-taken-for-the-farm.md) | A trial of a restore was later taken for the farm | store | loss | fixed |
| [undone-restore-drops-newer-tokens](undone-restore-drops-newer-tokens.md) | Undoing a restore dropped the newer tokens | store | loss | fixed |
| [undone-restore-revokes-tokens-of-the-released-build](undone-restore-revokes-tokens-of-the-released-build.md) | An undone restore revoked the tokens that 9b1f49ad had made | store | loss | fixed |
| [unplanned-mount-at-the-upgrade-hides-a-batch](unplanned-mount-at-the-upgrade-hides-a-batch.md) | A mount that nothing names hid a batch at the first start after the upgrade | store | loss | fixed |
| [up-begins-a-farm-beneath-a-bare-mount-point](up-begins-a-farm-beneath-a-bare-mount-point.md) | `up` begins a new farm beneath a bare mount point if it has no note | store | loss | fixed |
| [up-begins-a-farm-beneath-a-new-mount-point](up-begins-a-farm-beneath-a-new-mount-point.md) | `up` begins a new farm beneath a mount point that was made anew | store | loss | fixed |
| [verdict-lacks-its-warp-log-after-a-swapped-store](verdict-lacks-its-warp-log-after-a-swapped-store.md) | A verdict lacked the warp log that its batch had asked to keep | store | loss | fixed |
| [restore-turns-a-cancelled-search-into-a-clean-one](restore-turns-a-cancelled-search-into-a-clean-one.md) | A restore turned a cancelled search into a clean one | store | false pass | fixed |
| [run-exits-0-with-a-failure-after-a-restore](run-exits-0-with-a-failure-after-a-restore.md) | `run` exited with 0 beside a failure after a restore | store | false pass | fixed |
| [run-that-waits-over-a-restore-misses-a-failure](run-that-waits-over-a-restore-misses-a-failure.md) | A `run` that waited over a restore missed a failure | store | false pass | fixed |
| [stored-episode-passes-where-it-was-incomplete](stored-episode-passes-where-it-was-incomplete.md) | A stored episode passed where it had been incomplete | store | false pass | fixed |
| [stored-episode-passes-with-its-driver-killed](stored-episode-passes-with-its-driver-killed.md) | A stored episode passes with its driver killed | store | false pass | fixed |
| [upgrade-passes-a-queued-branch-whose-fault-never-acted](upgrade-passes-a-queued-branch-whose-fault-never-acted.md) | The upgrade passed a lone drawn branch whose fault never acted | store | false pass | fixed |
| [upgrade-takes-a-hand-written-branch-for-drawn-and-passes-it](upgrade-takes-a-hand-written-branch-for-drawn-and-passes-it.md) | The upgrade took a written branch for a drawn one, and passed its batch | store | false pass | fixed |
| [restore-of-a-backup-that-lacks-results-exits-0](restore-of-a-backup-that-lacks-results-exits-0.md) | A restore of a backup that lacked results exited with 0 | store | wrong answer | fixed |
| [backup-of-a-store-that-went-back-exits-0](backup-of-a-store-that-went-back-exits-0.md) | A backup of a store that had gone back exited with 0 | store | wrong answer | fixed |
| [collect-with-every-verdict-exits-3-after-a-restore](collect-with-every-verdict-exits-3-after-a-restore.md) | `collect` with every verdict exits with 3 after a restore | store | wrong answer | fixed |
| [controller-on-the-full-etcd-answers-from-the-past](controller-on-the-full-etcd-answers-from-the-past.md) | A controller on a full etcd answered from the past | store | wrong answer | fixed |
| [drain-while-the-log-is-away-is-undone](drain-while-the-log-is-away-is-undone.md) | A drain while the log was away was undone | store | wrong answer | fixed |
| [earlier-backup-changes-the-status-of-a-batchs-cluster](earlier-backup-changes-the-status-of-a-batchs-cluster.md) | An earlier backup changed the status of a batch's cluster | store | wrong answer | fixed |
| [folder-that-is-hidden-for-a-moment-denies-a-verdicts-output](folder-that-is-hidden-for-a-moment-denies-a-verdicts-output.md) | A store's folder that was hidden for a moment denied a verdict's output | store | wrong answer | fixed |
| [full-etcd-lists-live-clusters-as-starting](full-etcd-lists-live-clusters-as-starting.md) | On a full etcd, `status` listed live clusters as `starting` | store | wrong answer | fixed |
| [full-old-etcd-denies-confirmed-batches](full-old-etcd-denies-confirmed-batches.md) | An etcd that was both full and old denied confirmed batches | store | wrong answer | fixed |
| [late-ending-brings-a-cluster-back](late-ending-brings-a-cluster-back.md) | An ending that the object store took in late brought a deleted cluster back | store | wrong answer | fixed |
| [leader-on-the-old-etcd-answers-from-the-past](leader-on-the-old-etcd-answers-from-the-past.md) | While controllers moved to a new etcd, the leader on the old one answered from the past | store | wrong answer | fixed |
| [missing-upload-at-takeover-fails-batch](missing-upload-at-takeover-fails-batch.md) | One upload that was restored late failed every episode of its batch | store | wrong answer | fixed |
| [object-store-outage-uses-up-attempts](object-store-outage-uses-up-attempts.md) | An outage of the object store used up attempts | store | wrong answer | fixed |
| [old-agent-joins-new-farm-and-fails-the-queue](old-agent-joins-new-farm-and-fails-the-queue.md) | An agent of the last release joined an upgraded farm, and failed its spread episodes | store | wrong answer | fixed |
| [old-drivers-partitions-add-up-after-the-upgrade](old-drivers-partitions-add-up-after-the-upgrade.md) | A stored driver's partitions added up after the upgrade | store | wrong answer | fixed |
| [queued-sweep-of-the-last-release-owes-more-after-the-upgrade](queued-sweep-of-the-last-release-owes-more-after-the-upgrade.md) | A sweep that the last release had queued owed more after the upgrade | store | wrong answer | fixed |
| [removal-while-the-log-is-away-is-undone](removal-while-the-log-is-away-is-undone.md) | A removal while the log was away was undone | store | wrong answer | fixed |
| [removed-cluster-comes-back-from-a-backup-before-an-upgrade](removed-cluster-comes-back-from-a-backup-before-an-upgrade.md) | A removed cluster came back from a backup before an upgrade | store | wrong answer | fixed |
| [removed-cluster-comes-back-with-its-backups-mark](removed-cluster-comes-back-with-its-backups-mark.md) | A removed cluster came back with its backup's mark | store | wrong answer | fixed |
| [restore-gives-queued-branches-a-cancelled-trunks-verdict](restore-gives-queued-branches-a-cancelled-trunks-verdict.md) | A restore gave queued branches a cancelled trunk's verdict | store | wrong answer | fixed |
| [restore-of-a-copy-from-mid-restore-exits-0-and-is-refused](restore-of-a-copy-from-mid-restore-exits-0-and-is-refused.md) | A restore of a copy from within another exited with 0, and was refused | store | wrong answer | fixed |
| [restore-undoes-a-drain](restore-undoes-a-drain.md) | A restore undid a drain | store | wrong answer | fixed |
| [restore-with-a-late-mount-runs-episodes-again](restore-with-a-late-mount-runs-episodes-again.md) | A restore with a late mount ran episodes again that had verdicts | store | wrong answer | fixed |
| [restoring-an-older-backup-first-undoes-a-drain](restoring-an-older-backup-first-undoes-a-drain.md) | Restoring an older backup first undoes a drain | store | wrong answer | fixed |
| [search-across-an-upgrade-loses-runs](search-across-an-upgrade-loses-runs.md) | A search that went on after an upgrade lost runs | store | wrong answer | fixed |
| [spell-steps-back-a-stored-episodes-date](spell-steps-back-a-stored-episodes-date.md) | A quiet spell steps back the date of a stored episode | store | wrong answer | fixed |
| [status-calls-a-missing-cluster-starting](status-calls-a-missing-cluster-starting.md) | `status` called a missing cluster `starting` | store | wrong answer | fixed |
| [status-omits-ended-clusters-on-store-error](status-omits-ended-clusters-on-store-error.md) | `status` left out ended clusters while the object store failed | store | wrong answer | fixed |
| [stored-partitions-add-up-after-an-upgrade](stored-partitions-add-up-after-an-upgrade.md) | Stored episodes changed their meaning when partitions began to add up | store | wrong answer | fixed |
| [unmounted-reader-on-old-etcd-denies-batches](unmounted-reader-on-old-etcd-denies-batches.md) | A controller with an old etcd and no mount denied confirmed batches | store | wrong answer | fixed |
| [unmounted-reader-on-pre-upgrade-etcd-denies-batches](unmounted-reader-on-pre-upgrade-etcd-denies-batches.md) | With no mount, an etcd from before the upgrade was shown as the farm | store | wrong answer | fixed |
| [upload-that-s3-cannot-read-counts-as-intact](upload-that-s3-cannot-read-counts-as-intact.md) | An upload that S3 could not read counted as intact | store | wrong answer | fixed |
| [output-waits-for-itself-behind-the-reserve](output-waits-for-itself-behind-the-reserve.md) | An attempt's output waited for ever for the room that it held itself | store | hang | fixed |
| [agent-upgraded-first-stays-down](agent-upgraded-first-stays-down.md) | An agent that was upgraded before its controller stayed down | store | hang | fixed |
| [backup-of-a-busy-farm-from-afar-never-begins](backup-of-a-busy-farm-from-afar-never-begins.md) | A backup of a busy farm from afar never began | store | hang | fixed |
| [changes-of-leader-spend-the-reserve-of-inodes](changes-of-leader-spend-the-reserve-of-inodes.md) | Changes of leader spend the log's reserve on a disk with no free inodes | store | hang | fixed |
| [crash-in-a-fork-and-a-late-mount-stop-the-controller](crash-in-a-fork-and-a-late-mount-stop-the-controller.md) | A crash in a fork, and then a late mount, stop the controller | store | hang | fixed |
| [ending-that-always-gives-500-holds-its-batch](ending-that-always-gives-500-holds-its-batch.md) | An ending that always gave 500 held its batch | store | hang | fixed |
| [failed-label-loses-the-logs-beginning](failed-label-loses-the-logs-beginning.md) | A log whose label could not be written never noted its beginning | store | hang | fixed |
| [failed-restore-says-untruly-that-it-changed-nothing](failed-restore-says-untruly-that-it-changed-nothing.md) | A restore that failed on a damaged log said untruly that it had changed nothing | store | hang | fixed |
| [full-etcd-refuses-to-delete-a-batch](full-etcd-refuses-to-delete-a-batch.md) | `cancel --delete` did not work on a full etcd | store | hang | fixed |
| [full-object-disk-is-never-freed](full-object-disk-is-never-freed.md) | A full object store was never freed | store | hang | fixed |
| [full-object-disk-stops-every-controller](full-object-disk-stops-every-controller.md) | On etcd, a full object store kept every controller from leading | store | hang | fixed |
| [full-store-hangs-collect-of-a-running-batch](full-store-hangs-collect-of-a-running-batch.md) | On a full etcd, `collect` of a running batch saved nothing and never ended | store | hang | fixed |
| [large-commits-pass-etcds-limit](large-commits-pass-etcds-limit.md) | A commit of many large values could pass etcd's limit on a request | store | hang | fixed |
| [large-store-is-never-read-from-etcd](large-store-is-never-read-from-etcd.md) | A large store was never read from etcd | store | hang | fixed |
| [late-write-of-a-lost-log-stops-a-restore](late-write-of-a-lost-log-stops-a-restore.md) | A lost log's late write stopped a restore | store | hang | fixed |
| [log-entry-that-always-gives-500-stops-the-farm](log-entry-that-always-gives-500-stops-the-farm.md) | An entry of the log that always gave 500 stopped the farm | store | hang | fixed |
| [new-farm-flag-stops-a-farm-whose-clock-is-behind](new-farm-flag-stops-a-farm-whose-clock-is-behind.md) | `--new-farm` stopped an existing farm whose clock was behind | store | hang | fixed |
| [objects-folder-without-hard-links-cannot-be-upgraded](objects-folder-without-hard-links-cannot-be-upgraded.md) | An objects folder with no hard links stopped an upgraded etcd farm | store | hang | fixed |
| [one-large-batch-stops-an-etcd-farm-for-good](one-large-batch-stops-an-etcd-farm-for-good.md) | One large batch stopped an etcd farm for good | store | hang | fixed |
| [one-unreadable-object-keeps-every-controller-from-leading](one-unreadable-object-keeps-every-controller-from-leading.md) | One unreadable object kept the whole farm down | store | hang | fixed |
| [one-unreadable-result-hangs-collect](one-unreadable-result-hangs-collect.md) | One unreadable result hung `collect` | store | hang | fixed |
| [one-unreadable-result-stops-every-backup](one-unreadable-result-stops-every-backup.md) | One unreadable result stopped every backup | store | hang | fixed |
| [package-upgrade-leaves-controllers-down](package-upgrade-leaves-controllers-down.md) | Upgrading the package left the other controllers down | store | hang | fixed |
| [refused-upgrade-locks-out-both-versions](refused-upgrade-locks-out-both-versions.md) | A refused upgrade locked out both versions | store | hang | fixed |
| [restore-during-a-move-back-hangs-an-episode-for-ever](restore-during-a-move-back-hangs-an-episode-for-ever.md) | A restore during a move back hangs an episode for ever | store | hang | fixed |
| [restore-is-refused-after-a-start-on-empty-stores](restore-is-refused-after-a-start-on-empty-stores.md) | A restore was refused if a controller had run on the empty stores first | store | hang | fixed |
| [restore-with-no-room-stops-the-farm-for-good](restore-with-no-room-stops-the-farm-for-good.md) | A restore with no room stopped the farm for good | store | hang | fixed |
| [s3-500-for-one-object-stops-the-farm](s3-500-for-one-object-stops-the-farm.md) | One object for which S3 always answered 500 looked like an outage | store | hang | fixed |
| [second-try-at-an-upgrade-stops-the-farm](second-try-at-an-upgrade-stops-the-farm.md) | The runbook's way to undo an upgrade stopped the next one | store | hang | fixed |
| [slow-link-to-s3-never-stores-a-large-result](slow-link-to-s3-never-stores-a-large-result.md) | A slow link to S3 never stored a large result | store | hang | fixed |
| [slow-object-store-collect-loops-for-ever](slow-object-store-collect-loops-for-ever.md) | With a slow object store, `collect` looped in silence | store | hang | fixed |
| [slow-object-store-large-output-never-ends](slow-object-store-large-output-never-ends.md) | With a slow object store, a large output was sent again for ever | store | hang | fixed |
| [snapshot-in-a-swapped-bucket-stops-its-farm](snapshot-in-a-swapped-bucket-stops-its-farm.md) | A log's snapshot that landed in a swapped bucket stopped the farm there | store | hang | fixed |
| [standby-from-a-restore-drill-halts-the-real-farm](standby-from-a-restore-drill-halts-the-real-farm.md) | A standby that came back from a restore drill halted the real farm | store | hang | fixed |
| [standby-of-the-last-release-keeps-the-lead-and-serves-nothing](standby-of-the-last-release-keeps-the-lead-and-serves-nothing.md) | A standby of the last release kept the lead, and served nothing | store | hang | fixed |
| [status-polls-spend-the-reserve-of-a-full-object-disk](status-polls-spend-the-reserve-of-a-full-object-disk.md) | `status` calls used up the reserve of a full object disk | store | hang | fixed |
| [stray-snapshot-stops-every-controller](stray-snapshot-stops-every-controller.md) | A stray file in the log kept every controller from leading | store | hang | fixed |
| [tries-without-a-log-grow-the-head](tries-without-a-log-grow-the-head.md) | Each failed try to begin a log again grew the head | store | hang | fixed |
| [undone-upgrade-strands-every-running-search](undone-upgrade-strands-every-running-search.md) | Undoing an upgrade stranded every running search | store | hang | fixed |
| [unreadable-clusters-hold-up-every-verdict-of-their-host](unreadable-clusters-hold-up-every-verdict-of-their-host.md) | Sixteen outputs that could not be stored held up all others | store | hang | fixed |
| [upgrade-on-a-nearly-full-object-disk-locks-out-both-versions](upgrade-on-a-nearly-full-object-disk-locks-out-both-versions.md) | An upgrade on a nearly full object disk locked out both versions | store | hang | fixed |
| [wrong-date-makes-a-restored-backup-an-old-copy](wrong-date-makes-a-restored-backup-an-old-copy.md) | A wrong date made a restored backup an old copy | store | hang | fixed |
| [idle-connections-to-etcd-stay-for-minutes](idle-connections-to-etcd-stay-for-minutes.md) | Idle connections to etcd stayed for minutes | store | slow | fixed |
| [one-hung-write-stalls-a-lone-controller](one-hung-write-stalls-a-lone-controller.md) | One hung write stalled a lone controller | store | slow | fixed |
| [slow-etcd-member-is-never-left](slow-etcd-member-is-never-left.md) | A slow member of etcd was never left | store | slow | fixed |
| [agent-from-a-trial-restore-halts-the-real-farm](agent-from-a-trial-restore-halts-the-real-farm.md) | An agent that had joined a trial of a restore halted the real farm | store | lesser | not a bug |
| [backup-takes-another-url-for-a-local-folder](backup-takes-another-url-for-a-local-folder.md) | A backup took another URL for a local folder | store | lesser | fixed |
| [deleted-batchs-name-stays-taken](deleted-batchs-name-stays-taken.md) | A deleted batch's name stayed taken | store | lesser | fixed |
| [last-mark-lies-outside-every-folder](last-mark-lies-outside-every-folder.md) | `last-mark` lay outside every folder | store | lesser | fixed |
| [late-write-outlives-a-deletion-that-was-cut-short](late-write-outlives-a-deletion-that-was-cut-short.md) | A late write outlived a deletion that was cut short | store | lesser | fixed |
| [late-write-outlives-its-deleted-batch](late-write-outlives-its-deleted-batch.md) | A late write outlives its deleted batch | store | lesser | fixed |
| [late-writes-stay-for-ever](late-writes-stay-for-ever.md) | Writes that landed after their batch was deleted stayed for ever | store | lesser | fixed |
| [missing-ca-bundle-is-a-builder-error](missing-ca-bundle-is-a-builder-error.md) | A missing CA bundle was a "builder error" | store | lesser | fixed |
| [old-search-has-no-conclusion](old-search-has-no-conclusion.md) | A search that ended under 9b1f49ad had no conclusion | store | lesser | fixed |
| [probes-of-s3-are-left-behind](probes-of-s3-are-left-behind.md) | The probes of S3 left objects behind | store | lesser | fixed |
| [removal-is-refused-on-a-full-etcd-after-an-upgrade](removal-is-refused-on-a-full-etcd-after-an-upgrade.md) | A removal was refused on a full etcd after an upgrade | store | lesser | fixed |
| [removals-side-by-side-fail-on-a-full-etcd](removals-side-by-side-fail-on-a-full-etcd.md) | Removals side by side failed on a full etcd | store | lesser | fixed |
| [restore-that-is-given-up-leaves-its-twins](restore-that-is-given-up-leaves-its-twins.md) | A restore that was given up left its twins | store | lesser | fixed |
| [run-does-not-pick-up-a-batch-after-the-upgrade](run-does-not-pick-up-a-batch-after-the-upgrade.md) | `run --batch` did not pick up a batch that 82a61bc had accepted | store | lesser | fixed |
| [run-of-the-last-release-fails-on-an-upgraded-farm](run-of-the-last-release-fails-on-an-upgraded-farm.md) | The upgrade steps left callers for last, though old ones cannot collect | store | lesser | manual corrected |
| [same-compose-run-is-refused-after-the-upgrade](same-compose-run-is-refused-after-the-upgrade.md) | The same `run` of a Compose file was refused after the upgrade | store | lesser | fixed |
| [small-slips-of-backups-and-tokens](small-slips-of-backups-and-tokens.md) | Small slips of backups and tokens | store | lesser | fixed |
| [upgrade-refuses-a-repeated-retry-or-shrink](upgrade-refuses-a-repeated-retry-or-shrink.md) | The upgrade refused a repeated `retry` or `shrink` | store | lesser | fixed |
| [upgrade-takes-its-term-from-the-date](upgrade-takes-its-term-from-the-date.md) | An upgraded store's terms went on from the date alone | store | lesser | fixed |

## Leaders and partitions

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [standby-with-another-token-is-ready-and-takes-the-farm-down](standby-with-another-token-is-ready-and-takes-the-farm-down.md) | A standby with another token was ready, and took the farm down | leaders | loss | fixed |
| [cut-off-controller-with-a-local-caller-loses-every-cluster](cut-off-controller-with-a-local-caller-loses-every-cluster.md) | A controller that was cut off, but heard a caller, lost every cluster | leaders | loss | fixed |
| [cut-off-leader-in-a-container-loses-every-other-host](cut-off-leader-in-a-container-loses-every-other-host.md) | A cut-off leader in a container loses every other host | leaders | loss | fixed |
| [cut-off-leader-keeps-the-lead](cut-off-leader-keeps-the-lead.md) | A leader that reached only etcd kept the lead, and failed healthy hosts' clusters | leaders | loss | fixed |
| [cut-off-leader-with-a-local-agent-loses-every-other-host](cut-off-leader-with-a-local-agent-loses-every-other-host.md) | A leader that was cut off with an agent of its own lost every other host | leaders | loss | fixed |
| [cut-off-leader-with-an-agent-in-a-container-loses-every-other-host](cut-off-leader-with-an-agent-in-a-container-loses-every-other-host.md) | A cut-off leader with an agent in a container loses every other host | leaders | loss | fixed |
| [cut-that-widens-removes-a-living-owners-cluster](cut-that-widens-removes-a-living-owners-cluster.md) | A cut that widens or flaps removes a living owner's cluster | leaders | loss | fixed |
| [host-that-drops-a-quiet-link-is-fenced-early](host-that-drops-a-quiet-link-is-fenced-early.md) | A host that left a quiet link was fenced early | leaders | loss | fixed |
| [leader-whose-own-disk-stalls-keeps-its-agents](leader-whose-own-disk-stalls-keeps-its-agents.md) | A leader whose own disk stalled kept its agents | leaders | loss | fixed |
| [lone-controller-cut-off-loses-every-cluster](lone-controller-cut-off-loses-every-cluster.md) | A lone controller that was cut off for 10 s lost every caller's cluster | leaders | loss | narrowed |
| [lone-controller-of-one-host-cut-off-loses-started-clusters](lone-controller-of-one-host-cut-off-loses-started-clusters.md) | A lone controller that was cut off from its only host lost started clusters | leaders | loss | fixed |
| [long-rounds-make-the-leader-fence-healthy-hosts](long-rounds-make-the-leader-fence-healthy-hosts.md) | Long rounds of placing made the leader fence healthy hosts | leaders | loss | fixed |
| [paused-leader-and-stalled-s3-lose-every-cluster](paused-leader-and-stalled-s3-lose-every-cluster.md) | A paused leader and a stalled S3 together lost every cluster | leaders | loss | fixed |
| [proxy-that-closes-a-link-gets-its-host-fenced](proxy-that-closes-a-link-gets-its-host-fenced.md) | A proxy that closed a host's link got the host fenced after 3 s | leaders | loss | fixed |
| [removed-trunk-boots-again-after-a-change-of-leader](removed-trunk-boots-again-after-a-change-of-leader.md) | A removed trunk booted again after a change of leader | leaders | loss | fixed |
| [second-agent-of-one-name-takes-over-at-restart](second-agent-of-one-name-takes-over-at-restart.md) | A second agent of one name took over at a change of leader | leaders | loss | fixed |
| [status-in-a-cut-from-the-only-host-fails-its-clusters](status-in-a-cut-from-the-only-host-fails-its-clusters.md) | A `status` during a cut from the only host fails callers' clusters | leaders | loss | fixed |
| [cancel-forgets-a-failure-that-waits-to-run-again](cancel-forgets-a-failure-that-waits-to-run-again.md) | A cancel forgot a failure that waited to run again | leaders | false pass | narrowed |
| [batch-with-a-failure-exits-3-and-ci-retries-it](batch-with-a-failure-exits-3-and-ci-retries-it.md) | A batch with a failure exited with 3, on which CI runs it again | leaders | false pass | fixed |
| [failure-in-evidence-is-dropped-when-its-host-is-closed](failure-in-evidence-is-dropped-when-its-host-is-closed.md) | A failure was dropped when its host was closed for a file that it never used | leaders | false pass | fixed |
| [finished-failure-becomes-a-pass-when-its-hosts-disk-stalls](finished-failure-becomes-a-pass-when-its-hosts-disk-stalls.md) | A finished failure became a pass when its host's disk stalled | leaders | false pass | fixed |
| [failures-in-a-store-outage-run-again-unreported](failures-in-a-store-outage-run-again-unreported.md) | Failures in an outage of the store ran again unreported | leaders | false pass | fixed |
| [spread-failure-that-the-leader-has-heard-becomes-a-pass](spread-failure-that-the-leader-has-heard-becomes-a-pass.md) | A spread failure that the leader had heard became a pass | leaders | false pass | fixed |
| [failure-with-no-room-for-its-results-runs-again-and-passes](failure-with-no-room-for-its-results-runs-again-and-passes.md) | A failure whose results its host had no room for ran again and passed | leaders | false pass | fixed |
| [failure-whose-results-lack-room-is-rerun-and-passes](failure-whose-results-lack-room-is-rerun-and-passes.md) | A failure whose results the store had no room for ran again and passed | leaders | false pass | fixed |
| [failure-is-forgotten-if-its-host-dies-in-the-upload](failure-is-forgotten-if-its-host-dies-in-the-upload.md) | A failure was forgotten if its host died in the upload | leaders | false pass | fixed |
| [branch-is-forked-late-after-a-change-of-leader](branch-is-forked-late-after-a-change-of-leader.md) | After a change of leader, a branch was forked later than its time, and passed | leaders | false pass | fixed |
| [failed-set-up-passes-after-a-change-of-leader](failed-set-up-passes-after-a-change-of-leader.md) | A failed set-up passed after a change of leader | leaders | false pass | fixed |
| [failure-lost-while-its-evidence-is-collected](failure-lost-while-its-evidence-is-collected.md) | A failure that was lost while its evidence was collected ran again, and passed | leaders | false pass | fixed |
| [abandoned-order-undoes-a-later-one](abandoned-order-undoes-a-later-one.md) | An order whose caller had gone could undo a later one | leaders | wrong answer | fixed |
| [abort-under-a-dead-leader-counts-as-flaky](abort-under-a-dead-leader-counts-as-flaky.md) | An attempt that a dead leader had aborted made its episode flaky | leaders | wrong answer | fixed |
| [advance-and-logs-give-up-in-a-short-cut](advance-and-logs-give-up-in-a-short-cut.md) | `advance()` and `logs` gave up in a short cut | leaders | wrong answer | fixed |
| [agent-beside-controller-advertises-loopback](agent-beside-controller-advertises-loopback.md) | An agent on the controller's machine gave its peers a loopback address | leaders | wrong answer | fixed |
| [agent-on-0.0.0.0-advertises-an-ipv6-address](agent-on-0.0.0.0-advertises-an-ipv6-address.md) | An agent on 0.0.0.0 advertised an IPv6 address | leaders | wrong answer | fixed |
| [batch-reads-as-running-after-its-end-was-told](batch-reads-as-running-after-its-end-was-told.md) | A batch could read as it was before a commit that its caller had already heard of | leaders | wrong answer | fixed |
| [brief-cut-between-agents-loses-episodes](brief-cut-between-agents-loses-episodes.md) | A cut of 3 s between agents failed the whole queue of spread episodes | leaders | wrong answer | fixed |
| [cancelled-episode-on-a-lost-host-has-no-verdict](cancelled-episode-on-a-lost-host-has-no-verdict.md) | A cancelled episode whose host was lost got no verdict | leaders | wrong answer | fixed |
| [cancelled-trunk-is-not-counted-as-running](cancelled-trunk-is-not-counted-as-running.md) | A cancelled batch got one more verdict than it had episodes running | leaders | wrong answer | fixed |
| [changes-of-leader-use-up-an-episodes-attempts](changes-of-leader-use-up-an-episodes-attempts.md) | Changes of leader used up an episode's attempts | leaders | wrong answer | fixed |
| [failed-cluster-clock-goes-back](failed-cluster-clock-goes-back.md) | A cluster that was paused at 500 s was later reported failed at 10 s | leaders | wrong answer | fixed |
| [failed-cluster-serves-short-warp-log](failed-cluster-serves-short-warp-log.md) | A failed cluster's warp log lacked warps whose effects were seen | leaders | wrong answer | fixed |
| [fault-or-exec-just-after-a-cut-exits-3](fault-or-exec-just-after-a-cut-exits-3.md) | A fault or an exec just after a cut exits with 3 | leaders | wrong answer | fixed |
| [follow-gives-up-on-a-spared-host](follow-gives-up-on-a-spared-host.md) | `logs --follow` gives up on a spared host | leaders | wrong answer | fixed |
| [late-hold-undoes-a-pause](late-hold-undoes-a-pause.md) | A hold with `run` that came late ran a cluster that had been paused since | leaders | wrong answer | fixed |
| [late-pause-undoes-a-resume](late-pause-undoes-a-resume.md) | The first try of a `pause` could arrive after the next `resume` | leaders | wrong answer | fixed |
| [late-recording-goes-to-a-new-batch-of-the-same-name](late-recording-goes-to-a-new-batch-of-the-same-name.md) | A deleted batch's recording could go to a new batch of the same name | leaders | wrong answer | fixed |
| [late-try-outlasts-a-change-of-leader](late-try-outlasts-a-change-of-leader.md) | A first try that outlasted a change of leader was obeyed | leaders | wrong answer | fixed |
| [late-try-without-a-moment-outlasts-its-leader](late-try-without-a-moment-outlasts-its-leader.md) | A late try that named no moment was obeyed by the next leader | leaders | wrong answer | fixed |
| [late-try-without-a-moment-outlasts-one-that-had-one](late-try-without-a-moment-outlasts-one-that-had-one.md) | A late try with no moment was obeyed by the next leader, if a later try had one | leaders | wrong answer | fixed |
| [leader-change-gives-branches-their-trunks-verdict](leader-change-gives-branches-their-trunks-verdict.md) | A change of leader gave branches their trunk's verdict | leaders | wrong answer | fixed |
| [lease-stops-in-a-suspend](lease-stops-in-a-suspend.md) | The leader's lease stood still in a suspend | leaders | wrong answer | fixed |
| [logs-are-refused-as-a-host-is-lost](logs-are-refused-as-a-host-is-lost.md) | Logs, warps and output were refused as a host was lost | leaders | wrong answer | fixed |
| [refused-cancel-still-takes-its-episodes](refused-cancel-still-takes-its-episodes.md) | A refused cancel still took its episodes | leaders | wrong answer | fixed |
| [refused-rm-exits-0-during-a-change-of-leader](refused-rm-exits-0-during-a-change-of-leader.md) | A refused `rm` exited 0 during a change of leader | leaders | wrong answer | fixed |
| [repeated-resume-undoes-a-later-pause](repeated-resume-undoes-a-later-pause.md) | A repeated `resume` undid a later `pause` | leaders | wrong answer | fixed |
| [resume-exits-0-without-resuming](resume-exits-0-without-resuming.md) | `resume` exited with 0 and left its cluster paused | leaders | wrong answer | fixed |
| [rm-of-a-paused-trunk-under-a-new-leader-ends-its-branches](rm-of-a-paused-trunk-under-a-new-leader-ends-its-branches.md) | `rm` of a paused trunk under a new leader ended its queued branches | leaders | wrong answer | fixed |
| [start-fails-when-the-leader-dies](start-fails-when-the-leader-dies.md) | `start --until` failed when the leader died, and left a cluster | leaders | wrong answer | fixed |
| [start-gives-up-at-a-restart-of-the-leader](start-gives-up-at-a-restart-of-the-leader.md) | `start` gives up at a restart of the leader | leaders | wrong answer | fixed |
| [verdicts-end-before-their-batch-does](verdicts-end-before-their-batch-does.md) | A stream of verdicts ended while its batch still read as running | leaders | wrong answer | fixed |
| [waiting-resume-undoes-a-later-resume](waiting-resume-undoes-a-later-resume.md) | A waiting `resume` undid a later `resume` | leaders | wrong answer | fixed |
| [wrong-date-changes-the-wait-for-a-host](wrong-date-changes-the-wait-for-a-host.md) | A controller's date changed the wait for a lost host | leaders | wrong answer | fixed |
| [cut-at-the-end-hangs-episode-for-ever](cut-at-the-end-hangs-episode-for-ever.md) | A cut between agents as an episode ended hung it for ever | leaders | hang | fixed |
| [cut-link-defeats-real-limit-and-cancel](cut-link-defeats-real-limit-and-cancel.md) | While a link between agents was cut, neither `real_limit` nor `cancel` ended an episode | leaders | hang | fixed |
| [cut-off-leader-is-never-replaced-on-a-distant-store](cut-off-leader-is-never-replaced-on-a-distant-store.md) | A leader that was cut off was never replaced on a distant store | leaders | hang | fixed |
| [follower-whose-own-disk-stalls-takes-the-lead-and-serves-nothing](follower-whose-own-disk-stalls-takes-the-lead-and-serves-nothing.md) | A follower whose own disk stalled took the lead and served nothing | leaders | hang | fixed |
| [large-record-loses-every-host](large-record-loses-every-host.md) | One large record locked out every host that ran its episode | leaders | hang | fixed |
| [large-records-lock-host-out](large-records-lock-host-out.md) | A host whose ended records passed 64 MiB could not join again | leaders | hang | fixed |
| [large-sweep-breaks-agents-links](large-sweep-breaks-agents-links.md) | A large sweep kept breaking agents' links | leaders | hang | fixed |
| [lead-swings-for-ever-if-no-side-of-a-cut-has-most-hosts](lead-swings-for-ever-if-no-side-of-a-cut-has-most-hosts.md) | The lead swung for as long as a cut lasted | leaders | hang | fixed |
| [leader-cut-off-from-s3-keeps-the-lead](leader-cut-off-from-s3-keeps-the-lead.md) | A leader that had lost the object store kept the lead | leaders | hang | fixed |
| [leader-that-begins-in-a-cut-is-never-replaced](leader-that-begins-in-a-cut-is-never-replaced.md) | A leader that begins in a cut is never replaced | leaders | hang | fixed |
| [many-requests-at-once-hang-the-controller-for-good](many-requests-at-once-hang-the-controller-for-good.md) | Many requests at once hung the controller for good | leaders | hang | fixed |
| [panic-in-a-task-is-ignored](panic-in-a-task-is-ignored.md) | A panic in one of the leader's tasks was ignored | leaders | hang | fixed |
| [proxys-lasting-502-has-no-bound-on-attempts](proxys-lasting-502-has-no-bound-on-attempts.md) | A proxy's lasting 502 had no bound on attempts | leaders | hang | fixed |
| [rebooted-hosts-are-refused-for-ten-minutes](rebooted-hosts-are-refused-for-ten-minutes.md) | Hosts that rebooted together were refused for ten minutes | leaders | hang | fixed |
| [request-that-always-fails-repeats-for-ever](request-that-always-fails-repeats-for-ever.md) | A request that always fails repeats for ever | leaders | hang | fixed |
| [small-slips-of-controllers](small-slips-of-controllers.md) | Small slips of controllers | leaders | hang | fixed |
| [stalled-leader-behind-a-balancer-hangs-commands](stalled-leader-behind-a-balancer-hangs-commands.md) | A leader that stalled behind a balancer hung commands | leaders | hang | fixed |
| [stalled-leader-hangs-exec-and-keeps-its-hold](stalled-leader-hangs-exec-and-keeps-its-hold.md) | A stalled leader kept the hold of an `exec` | leaders | hang | fixed |
| [start-hangs-on-a-dead-host-beside-an-idle-local-agent](start-hangs-on-a-dead-host-beside-an-idle-local-agent.md) | `start` hangs on a dead host beside an idle local agent | leaders | hang | fixed |
| [two-dead-hosts-stall-batches-for-ten-minutes-beside-an-idle-local-agent](two-dead-hosts-stall-batches-for-ten-minutes-beside-an-idle-local-agent.md) | Two dead hosts stalled batches beside an idle local agent | leaders | hang | fixed |
| [unit-leaves-a-controller-down-whose-port-was-busy](unit-leaves-a-controller-down-whose-port-was-busy.md) | The unit left a controller down whose port was busy | leaders | hang | fixed |
| [wait-hangs-when-the-only-host-loses-power](wait-hangs-when-the-only-host-loses-power.md) | `wait` hung when the only host lost power | leaders | hang | fixed |
| [bare-wait-on-a-silent-only-host-takes-ten-minutes](bare-wait-on-a-silent-only-host-takes-ten-minutes.md) | A bare request heard of a stalled only host after ten minutes | leaders | slow | fixed |
| [large-submission-outlasts-the-lease](large-submission-outlasts-the-lease.md) | Reading a large submission could outlast the leader's lease | leaders | slow | fixed |
| [leader-cut-off-as-it-wakes-is-replaced-late](leader-cut-off-as-it-wakes-is-replaced-late.md) | A leader that is cut off as it wakes is replaced late | leaders | slow | fixed |
| [lone-dead-host-is-spared-for-another-networks-outage](lone-dead-host-is-spared-for-another-networks-outage.md) | A lone dead host is spared for another network's outage | leaders | slow | fixed |
| [new-leader-that-is-cut-off-keeps-the-lead-longer](new-leader-that-is-cut-off-keeps-the-lead-longer.md) | A leader that was cut off before any host had found it was replaced 2 s late | leaders | slow | fixed |
| [output-is-refused-by-a-leader-that-then-dies](output-is-refused-by-a-leader-that-then-dies.md) | A short-lived leader refused finished clusters' output | leaders | slow | fixed |
| [controller-death-in-a-fork-leaves-its-copies](controller-death-in-a-fork-leaves-its-copies.md) | A controller's death in a fork left its copies listed | leaders | lesser | fixed |
| [failed-fork-keeps-its-copies-after-a-change-of-leader](failed-fork-keeps-its-copies-after-a-change-of-leader.md) | A failed fork kept its copies after a change of leader | leaders | lesser | fixed |
| [failed-fork-keeps-some-copies](failed-fork-keeps-some-copies.md) | A fork that failed in a stall of etcd kept some live copies | leaders | lesser | fixed |
| [first-request-is-not-repeated-after-a-reset](first-request-is-not-repeated-after-a-reset.md) | A command with one URL gave up if its first request was reset | leaders | lesser | fixed |
| [followed-log-ends-when-the-leader-dies](followed-log-ends-when-the-leader-dies.md) | `logs --follow` ended when the leader died | leaders | lesser | fixed |
| [follower-is-ready-though-nobody-leads](follower-is-ready-though-nobody-leads.md) | A follower was ready though nobody led | leaders | lesser | fixed |
| [interrupted-fork-keeps-its-copies](interrupted-fork-keeps-its-copies.md) | A caller that hung up while the store stalled left its clusters behind | leaders | lesser | fixed |
| [late-start-leaves-an-unclaimed-cluster](late-start-leaves-an-unclaimed-cluster.md) | A `start` or `fork` that comes after its caller has gone leaves a cluster | leaders | lesser | fixed |
| [orders-say-that-a-starting-cluster-has-ended](orders-say-that-a-starting-cluster-has-ended.md) | Orders said that a starting cluster had ended | leaders | lesser | fixed |
| [owners-leases-stand-still-on-a-healthy-local-agent](owners-leases-stand-still-on-a-healthy-local-agent.md) | Owners' leases stand still on a healthy local agent | leaders | lesser | fixed |
| [record-is-refused-as-its-cluster-ends](record-is-refused-as-its-cluster-ends.md) | `GET /record` was refused as its cluster ended | leaders | lesser | fixed |
| [removed-parts-folder-comes-back](removed-parts-folder-comes-back.md) | A removed part's folder could come back | leaders | lesser | fixed |
| [resume-until-gives-up-when-the-leader-restarts](resume-until-gives-up-when-the-leader-restarts.md) | `resume --until` gave up when the leader restarted | leaders | lesser | fixed |
| [rm-gives-up-when-its-controller-dies](rm-gives-up-when-its-controller-dies.md) | `rm` gave up when its controller died | leaders | lesser | fixed |
| [starting-cluster-is-said-to-have-ended](starting-cluster-is-said-to-have-ended.md) | A starting cluster was said to have ended | leaders | lesser | fixed |
| [stopping-controller-prints-a-panic](stopping-controller-prints-a-panic.md) | A controller that was told to stop could print a panic | leaders | lesser | fixed |

## Moves and drains

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [stopping-up-loses-its-live-clusters-output](stopping-up-loses-its-live-clusters-output.md) | Stopping `lockstep up` lost its live clusters' output | moves | loss | fixed |
| [stopping-an-agent-while-the-store-is-full-loses-output](stopping-an-agent-while-the-store-is-full-loses-output.md) | Stopping an agent while the store was full lost output | moves | loss | fixed |
| [drain-deadline-in-mid-move-loses-the-results](drain-deadline-in-mid-move-loses-the-results.md) | A drain's deadline in the middle of a move lost the cluster's results | moves | loss | fixed |
| [slow-link-between-two-hosts-loses-a-moving-cluster](slow-link-between-two-hosts-loses-a-moving-cluster.md) | A slow link between two hosts lost a moving cluster | moves | loss | fixed |
| [drain-sends-a-fork-to-a-host-that-is-too-small](drain-sends-a-fork-to-a-host-that-is-too-small.md) | A drain sent a fork to a host that was too small | moves | loss | fixed |
| [drain-of-forks-kills-the-new-hosts-agent](drain-of-forks-kills-the-new-hosts-agent.md) | Forks that were drained together killed their new host's agent | moves | loss | fixed |
| [moved-cluster-loses-its-output-when-the-farm-stops](moved-cluster-loses-its-output-when-the-farm-stops.md) | A cluster that had moved lost its output when the farm stopped | moves | loss | fixed |
| [live-clusters-verdict-is-lost-when-the-farm-stops](live-clusters-verdict-is-lost-when-the-farm-stops.md) | A live cluster's verdict was lost when the farm stopped | moves | loss | fixed |
| [ephemeral-agent-with-no-leader-loses-a-clusters-results](ephemeral-agent-with-no-leader-loses-a-clusters-results.md) | An ephemeral agent with no leader lost a cluster's results | moves | loss | fixed |
| [agent-that-is-stopped-alone-loses-large-results](agent-that-is-stopped-alone-loses-large-results.md) | An agent that was stopped alone lost a caller's output with its large results | moves | loss | fixed |
| [cluster-of-start-until-cannot-move](cluster-of-start-until-cannot-move.md) | A cluster of `start --until` could not move before that time | moves | loss | fixed |
| [cluster-that-moves-back-loses-its-files](cluster-that-moves-back-loses-its-files.md) | A cluster that moved back lost its files | moves | loss | fixed |
| [cluster-with-millions-of-warps-cannot-move](cluster-with-millions-of-warps-cannot-move.md) | A cluster with millions of warps could not move | moves | loss | fixed |
| [drain-loses-a-cluster-to-a-cached-base-run](drain-loses-a-cluster-to-a-cached-base-run.md) | A drain lost a client's cluster, since an idle cached base run held the other host's memory | moves | loss | fixed |
| [fork-cut-by-a-leader-change-stops-its-source-and-a-drain-loses-it](fork-cut-by-a-leader-change-stops-its-source-and-a-drain-loses-it.md) | A fork that a change of leader cut short stopped its source, and a drain lost it | moves | loss | fixed |
| [forks-cannot-leave-a-host-that-is-short-of-memory](forks-cannot-leave-a-host-that-is-short-of-memory.md) | Forks could not leave a host that was short of memory | moves | loss | fixed |
| [host-that-is-short-of-disk-cannot-be-drained](host-that-is-short-of-disk-cannot-be-drained.md) | A host that was short of disk could not be drained | moves | loss | fixed |
| [late-removal-destroys-a-cluster-that-has-just-moved](late-removal-destroys-a-cluster-that-has-just-moved.md) | The leader's own late removal destroyed a cluster that had just moved | moves | loss | fixed |
| [late-try-at-a-move-deletes-the-moved-clusters-files](late-try-at-a-move-deletes-the-moved-clusters-files.md) | A late try at a move deleted the moved cluster's files | moves | loss | fixed |
| [leader-change-kills-a-fork-of-a-moved-cluster](leader-change-kills-a-fork-of-a-moved-cluster.md) | A change of leader killed a fork of a moved cluster | moves | loss | fixed |
| [move-during-a-short-cut-loses-a-spread-cluster](move-during-a-short-cut-loses-a-spread-cluster.md) | A move during a short cut lost a spread cluster | moves | loss | fixed |
| [move-tries-the-same-failing-host-until-the-deadline](move-tries-the-same-failing-host-until-the-deadline.md) | A move tried the same failing host until the deadline | moves | loss | fixed |
| [once-restored-farm-fails-a-move-at-a-change-of-leader](once-restored-farm-fails-a-move-at-a-change-of-leader.md) | A farm that was once restored fails a move at a change of leader | moves | loss | fixed |
| [paused-trunk-keeps-a-moving-cluster-out](paused-trunk-keeps-a-moving-cluster-out.md) | A paused trunk kept the room that a caller's cluster needed to move | moves | loss | fixed |
| [save-or-drain-of-a-full-host-fails-a-paused-cluster](save-or-drain-of-a-full-host-fails-a-paused-cluster.md) | `save` or `drain` of a full host failed a paused cluster | moves | loss | fixed |
| [sigterm-fails-a-cluster-with-an-open-connection](sigterm-fails-a-cluster-with-an-open-connection.md) | SIGTERM failed a cluster that had an open connection | moves | loss | fixed |
| [snapshot-fills-a-disk-and-fails-other-clusters](snapshot-fills-a-disk-and-fails-other-clusters.md) | A snapshot filled a disk, and failed other clusters | moves | loss | fixed |
| [spread-cluster-fails-though-its-leaving-part-fits](spread-cluster-fails-though-its-leaving-part-fits.md) | A spread cluster failed though its leaving part fitted | moves | loss | fixed |
| [spread-cluster-stopped-with-no-leader-loses-results](spread-cluster-stopped-with-no-leader-loses-results.md) | A spread cluster that was stopped with no leader lost its `results` | moves | loss | fixed |
| [spread-cluster-stopped-with-no-leader-loses-results-silently](spread-cluster-stopped-with-no-leader-loses-results-silently.md) | A spread cluster that was stopped with no leader lost its `results`, and did not say so | moves | loss | fixed |
| [stalled-leader-uses-up-a-drains-deadline](stalled-leader-uses-up-a-drains-deadline.md) | A leader that stalled used up a drain's deadline | moves | loss | fixed |
| [upgrade-loses-a-callers-output](upgrade-loses-a-callers-output.md) | An upgrade ended callers' clusters and lost their output | moves | loss | fixed |
| [drain-is-forgotten-after-retention](drain-is-forgotten-after-retention.md) | A drain was forgotten once its host had been off for `--retention` | moves | wrong answer | fixed |
| [drain-misses-a-cluster-that-failed-with-its-other-host](drain-misses-a-cluster-that-failed-with-its-other-host.md) | `drain --wait` missed a cluster that failed with its other host | moves | wrong answer | fixed |
| [drain-wait-exits-0-though-its-clusters-died](drain-wait-exits-0-though-its-clusters-died.md) | `drain --wait` exited with 0 though its clusters had died | moves | wrong answer | fixed |
| [drained-host-fails-episodes-that-need-two](drained-host-fails-episodes-that-need-two.md) | Draining one of two hosts failed an episode that needs both | moves | wrong answer | fixed |
| [move-or-save-clears-the-gs-base](move-or-save-clears-the-gs-base.md) | A move or a save cleared the GS base | moves | wrong answer | fixed |
| [once-restored-farm-loses-a-hold-at-a-change-of-leader](once-restored-farm-loses-a-hold-at-a-change-of-leader.md) | A farm that was once restored loses a hold at a change of leader | moves | wrong answer | fixed |
| [repeated-drain-forgets-its-failed-clusters](repeated-drain-forgets-its-failed-clusters.md) | A repeated drain forgot its failed clusters | moves | wrong answer | fixed |
| [second-drained-host-of-a-failed-spread-cluster-exits-0](second-drained-host-of-a-failed-spread-cluster-exits-0.md) | The second drained host of a failed spread cluster exits with 0 | moves | wrong answer | fixed |
| [drain-wait-drops-the-drains-deadline](drain-wait-drops-the-drains-deadline.md) | `drain --wait` dropped the drain's deadline | moves | hang | fixed |
| [closed-connection-blocks-a-paused-clusters-move](closed-connection-blocks-a-paused-clusters-move.md) | A closed connection blocked the move of a paused cluster | moves | hang | fixed |
| [move-to-a-stalled-disk-holds-up-its-batch](move-to-a-stalled-disk-holds-up-its-batch.md) | A move to a host whose disk had stalled held up its batch | moves | hang | fixed |
| [rolling-drains-keep-a-trunk-booting](rolling-drains-keep-a-trunk-booting.md) | Drains that follow a trunk keep it booting | moves | hang | fixed |
| [stalled-transfer-stops-a-moving-cluster-for-good](stalled-transfer-stops-a-moving-cluster-for-good.md) | A stalled transfer stopped a moving cluster for good | moves | hang | fixed |
| [drained-host-keeps-taking-queued-branches](drained-host-keeps-taking-queued-branches.md) | A drained host kept taking a sweep's queued branches | moves | slow | fixed |
| [drained-host-starts-branches-when-no-other-is-open](drained-host-starts-branches-when-no-other-is-open.md) | A drained host started branches when no other was open | moves | slow | fixed |
| [last-moves-ask-for-more-memory-than-a-host-has](last-moves-ask-for-more-memory-than-a-host-has.md) | A batch's last moves could ask for more memory than a host had | moves | slow | narrowed |
| [moved-part-meets-a-stream-of-an-earlier-move](moved-part-meets-a-stream-of-an-earlier-move.md) | A part that moved back to a host met a stream of an earlier move | moves | slow | fixed |
| [drain-wait-exits-3-when-an-ephemeral-host-leaves](drain-wait-exits-3-when-an-ephemeral-host-leaves.md) | `drain --wait` could exit with 3 when an ephemeral host left | moves | lesser | fixed |

## The queue and resources

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [one-teams-image-takes-the-disk-of-anothers-cluster](one-teams-image-takes-the-disk-of-anothers-cluster.md) | One team's image took the disk of another's cluster | queue | loss | fixed |
| [agent-ignores-its-memory-limit](agent-ignores-its-memory-limit.md) | An agent did not see its own control group's limit | queue | loss | fixed |
| [agent-that-starts-in-a-shortage-of-disk-gives-up](agent-that-starts-in-a-shortage-of-disk-gives-up.md) | An agent that first starts in a shortage of disk gives good episodes up | queue | wrong answer | fixed |
| [fork-ignores-the-agents-own-memory](fork-ignores-the-agents-own-memory.md) | A fork's estimate left out the agent's own memory | queue | wrong answer | fixed |
| [full-disk-panics-young-cluster](full-disk-panics-young-cluster.md) | A full disk at the first block of warps panicked the agent's thread | queue | wrong answer | fixed |
| [joined-agent-gives-up-in-a-shortage-of-ups-disk](joined-agent-gives-up-in-a-shortage-of-ups-disk.md) | An agent that had joined `up` gave up in a shortage of its disk | queue | wrong answer | fixed |
| [kept-trunks-use-up-an-agents-descriptors](kept-trunks-use-up-an-agents-descriptors.md) | Kept trunks used up an agent's descriptors | queue | wrong answer | fixed |
| [large-cluster-goes-to-hosts-that-are-too-small](large-cluster-goes-to-hosts-that-are-too-small.md) | An episode failed on small hosts while a large one was idle | queue | wrong answer | fixed |
| [long-shortage-of-disk-costs-episodes](long-shortage-of-disk-costs-episodes.md) | A long shortage of disk cost episodes | queue | wrong answer | fixed |
| [new-leader-forgets-the-only-fit-host](new-leader-forgets-the-only-fit-host.md) | A new leader forgot the only host that could run an episode | queue | wrong answer | fixed |
| [other-programs-memory-fails-the-queue](other-programs-memory-fails-the-queue.md) | Another program's memory was blamed on episodes | queue | wrong answer | fixed |
| [placement-ignores-the-agents-own-memory](placement-ignores-the-agents-own-memory.md) | Placement left out what the agent itself keeps for a cluster | queue | wrong answer | fixed |
| [restart-of-only-fit-host-fails-the-queue](restart-of-only-fit-host-fails-the-queue.md) | A restart of the only host with a program failed hundreds of episodes | queue | wrong answer | fixed |
| [retention-forgets-the-host-that-a-batch-waits-for](retention-forgets-the-host-that-a-batch-waits-for.md) | Retention forgot the host that a batch waited for | queue | wrong answer | fixed |
| [rm-of-a-trunk-ends-its-queued-branches](rm-of-a-trunk-ends-its-queued-branches.md) | `rm` of a paused trunk ended its queued branches | queue | wrong answer | fixed |
| [shortage-on-second-host-uses-up-attempts](shortage-on-second-host-uses-up-attempts.md) | A full disk on a spread cluster's second host was blamed on the episode | queue | wrong answer | fixed |
| [spread-episode-refused-before-every-host-was-asked](spread-episode-refused-before-every-host-was-asked.md) | A spread episode was bad input before every host was asked | queue | wrong answer | fixed |
| [standing-still-for-memory-uses-up-real-limit](standing-still-for-memory-uses-up-real-limit.md) | Standing still for memory used up `real_limit` | queue | wrong answer | fixed |
| [temporary-farm-gives-up-in-a-long-shortage](temporary-farm-gives-up-in-a-long-shortage.md) | A temporary farm gave up in a long shortage of disk | queue | wrong answer | fixed |
| [arranged-hosts-retry-the-same-cut-pair](arranged-hosts-retry-the-same-cut-pair.md) | An episode that only one host could lead retried the same cut pair for ever | queue | hang | fixed |
| [batch-that-cannot-fit-starves-the-rest](batch-that-cannot-fit-starves-the-rest.md) | A batch that did not fit beside a paused cluster stopped all later ones | queue | hang | fixed |
| [branches-starve-for-ever-behind-a-callers-fork](branches-starve-for-ever-behind-a-callers-fork.md) | Branches stood still for ever behind a caller's fork | queue | hang | fixed |
| [callers-fork-stands-still-behind-any-branch](callers-fork-stands-still-behind-any-branch.md) | A caller's fork stands still behind any branch | queue | hang | fixed |
| [callers-spread-cluster-stops-every-batch](callers-spread-cluster-stops-every-batch.md) | One spread cluster from `start` kept every batch waiting | queue | hang | fixed |
| [disk-without-fallocate-hangs-run](disk-without-fallocate-hangs-run.md) | A disk without `fallocate` hung `run` | queue | hang | fixed |
| [episode-that-needs-two-hosts-waits-for-an-empty-one](episode-that-needs-two-hosts-waits-for-an-empty-one.md) | An episode that needs two hosts waited for an empty one | queue | hang | fixed |
| [follower-that-fills-its-disk-boots-for-ever](follower-that-fills-its-disk-boots-for-ever.md) | A replica that filled its disk was booted again without end | queue | hang | fixed |
| [fork-that-is-always-refused-is-tried-for-ever](fork-that-is-always-refused-is-tried-for-ever.md) | A fork that is always refused is tried for ever | queue | hang | fixed |
| [large-episode-keeps-short-batches-off-idle-hosts](large-episode-keeps-short-batches-off-idle-hosts.md) | A large episode keeps short batches off idle hosts | queue | hang | fixed |
| [large-sweep-exhausts-the-controller](large-sweep-exhausts-the-controller.md) | A large sweep exhausted the controller's memory | queue | hang | fixed |
| [lost-host-strands-episodes-with-large-caps](lost-host-strands-episodes-with-large-caps.md) | A lost host left an episode with large caps queued beside an idle one | queue | hang | fixed |
| [new-batches-starve-an-old-one](new-batches-starve-an-old-one.md) | A stream of new batches starved an old one | queue | hang | fixed |
| [one-large-episode-starves-its-whole-kind-for-ever](one-large-episode-starves-its-whole-kind-for-ever.md) | One large episode kept its whole kind from starting | queue | hang | fixed |
| [passing-shortage-makes-a-kind-too-large-for-good](passing-shortage-makes-a-kind-too-large-for-good.md) | A passing shortage made a kind need a whole host for good | queue | hang | fixed |
| [paused-trunks-fill-the-host](paused-trunks-fill-the-host.md) | More trunks booted while branches waited, until the host had no memory | queue | hang | fixed |
| [reading-verdicts-exhausts-the-controller](reading-verdicts-exhausts-the-controller.md) | Reading large verdicts exhausted the controller's memory | queue | hang | fixed |
| [slow-fork-is-tried-for-ever](slow-fork-is-tried-for-ever.md) | A fork that always outlasted its lease was tried for ever | queue | hang | fixed |
| [small-batch-starves-behind-more-batches-than-places](small-batch-starves-behind-more-batches-than-places.md) | A small batch starved behind more batches than places | queue | hang | fixed |
| [spread-episode-retries-the-same-cut-pair-for-ever](spread-episode-retries-the-same-cut-pair-for-ever.md) | A spread episode was tried on the same two hosts for ever | queue | hang | fixed |
| [stuck-part-stalls-the-rota](stuck-part-stalls-the-rota.md) | One stuck part could stall every part that waited for a turn | queue | hang | fixed |
| [stuck-starts-stop-all-launches](stuck-starts-stop-all-launches.md) | Starts that were stuck on 128 hosts stopped all launches | queue | hang | fixed |
| [sweeps-leave-an-equal-batch-no-turn](sweeps-leave-an-equal-batch-no-turn.md) | Sweeps left an equal batch no turn | queue | hang | fixed |
| [temporary-farm-fills-its-disk-with-collected-results](temporary-farm-fills-its-disk-with-collected-results.md) | A temporary farm kept what its caller had, and then waited for disk | queue | hang | fixed |
| [temporary-farm-hangs-on-output-that-fills-its-disk](temporary-farm-hangs-on-output-that-fills-its-disk.md) | Output waited for the room that it took itself | queue | hang | fixed |
| [temporary-farm-waits-for-a-lent-file](temporary-farm-waits-for-a-lent-file.md) | A temporary farm waited for ever for a file that it had only been lent | queue | hang | fixed |
| [trunk-that-fills-the-only-disk-stops-the-farm](trunk-that-fills-the-only-disk-stops-the-farm.md) | A trunk that filled the only disk stopped the farm | queue | hang | fixed |
| [unused-cache-fills-a-small-disk-for-good](unused-cache-fills-a-small-disk-for-good.md) | An agent's cache never gave way to a full disk | queue | hang | fixed |
| [agent-keeps-freed-memory](agent-keeps-freed-memory.md) | Idle agents kept 75 to 110 MiB that they had freed | queue | slow | fixed |
| [idle-agents-cache-stays-over-its-capacity](idle-agents-cache-stays-over-its-capacity.md) | An idle agent's cache stayed over its capacity | queue | lesser | fixed |
| [broken-assertions-fill-the-leaders-memory](broken-assertions-fill-the-leaders-memory.md) | Broken assertions filled the leader's memory | queue | slow | fixed |
| [equal-teams-trunks-evict-each-other-after-every-branch](equal-teams-trunks-evict-each-other-after-every-branch.md) | Equal teams' trunks evicted each other after nearly every branch | queue | slow | fixed |
| [few-batches-take-all-hosts-that-join-an-empty-farm](few-batches-take-all-hosts-that-join-an-empty-farm.md) | A few batches took all the hosts that joined an empty farm | queue | slow | fixed |
| [kept-trunks-use-up-an-agents-processes](kept-trunks-use-up-an-agents-processes.md) | Kept trunks could use up an agent's processes | queue | slow | fixed |
| [memory-caps-spread-a-small-cluster](memory-caps-spread-a-small-cluster.md) | Memory caps alone spread a small cluster | queue | slow | fixed |
| [missing-program-is-tried-for-every-file](missing-program-is-tried-for-every-file.md) | A missing program was tried on every host, for every file | queue | slow | fixed |
| [sweep-gets-one-place-whatever-its-priority](sweep-gets-one-place-whatever-its-priority.md) | A sweep got one place, whatever its priority | queue | slow | fixed |
| [what-fits-no-disk-takes-minutes-to-fail](what-fits-no-disk-takes-minutes-to-fail.md) | An upload or output that fits no disk took four minutes to fail | queue | slow | fixed |
| [broken-hand-in-hides-what-a-batch-waits-for](broken-hand-in-hides-what-a-batch-waits-for.md) | A hand-in that its agent broke off hid what the batch waited for | queue | lesser | fixed |
| [jobs-limit-is-passed](jobs-limit-is-passed.md) | Searches and sweeps ran more clusters than `--jobs` | queue | lesser | fixed |
| [start-blames-its-caller-for-a-drained-host](start-blames-its-caller-for-a-drained-host.md) | `start` blamed its caller if the only host that fitted was drained | queue | lesser | fixed |
| [waiting-batch-gives-no-reason](waiting-batch-gives-no-reason.md) | A batch that waited gave no reason | queue | lesser | fixed |

## Unfit hosts

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [upgrade-steps-reopen-a-host-that-computes-wrongly](upgrade-steps-reopen-a-host-that-computes-wrongly.md) | The steps of an upgrade opened a host that computes wrongly | hosts | false pass | fixed |
| [restore-reopens-a-host-that-computes-wrongly](restore-reopens-a-host-that-computes-wrongly.md) | A restore opened a host that computes wrongly | hosts | false pass | fixed |
| [closed-ephemeral-host-reopens-after-a-silence](closed-ephemeral-host-reopens-after-a-silence.md) | A closed ephemeral host opened again after a silence | hosts | false pass | fixed |
| [missing-program-goes-unnoticed-once-its-folder-was-listed](missing-program-goes-unnoticed-once-its-folder-was-listed.md) | A missing program went unnoticed once its folder had been listed | hosts | false pass | fixed |
| [late-failure-of-a-sick-host-is-upheld-unjudged](late-failure-of-a-sick-host-is-upheld-unjudged.md) | A late failure of a sick host was upheld unjudged | hosts | wrong answer | fixed |
| [host-says-it-has-a-file-that-its-guests-cannot-see](host-says-it-has-a-file-that-its-guests-cannot-see.md) | A host said that it had a file that its guests could not see | hosts | wrong answer | fixed |
| [missing-file-that-arrives-before-the-hand-in-goes-unnoticed](missing-file-that-arrives-before-the-hand-in-goes-unnoticed.md) | A missing file that arrived before the hand-in went unnoticed | hosts | wrong answer | fixed |
| [false-failure-of-a-sick-host-sticks-after-its-agent-restarts](false-failure-of-a-sick-host-sticks-after-its-agent-restarts.md) | A sick host's false failure stuck after its agent restarted | hosts | wrong answer | fixed |
| [host-that-lacks-a-helper-fails-most-of-the-queue](host-that-lacks-a-helper-fails-most-of-the-queue.md) | A host that lacked a program failed most of the queue | hosts | wrong answer | fixed |
| [host-that-lacks-a-python-module-fails-the-queue](host-that-lacks-a-python-module-fails-the-queue.md) | A host that lacked a Python module failed most of the queue | hosts | wrong answer | fixed |
| [read-only-agent-disk-fails-the-queue](read-only-agent-disk-fails-the-queue.md) | A read-only disk on an agent failed the queue in seconds | hosts | wrong answer | fixed |
| [resumed-run-hides-its-sick-first-host](resumed-run-hides-its-sick-first-host.md) | A run that went on from a checkpoint hid that its first host was sick | hosts | wrong answer | fixed |
| [root-in-a-container-cannot-run-an-episode](root-in-a-container-cannot-run-an-episode.md) | Root in a container could not run an episode | hosts | wrong answer | fixed |
| [run-counts-though-its-host-got-a-missing-file-meanwhile](run-counts-though-its-host-got-a-missing-file-meanwhile.md) | A run counted though its host got a missing file only meanwhile | hosts | wrong answer | fixed |
| [stored-trunk-of-a-slow-host-goes-on-serving](stored-trunk-of-a-slow-host-goes-on-serving.md) | A stored trunk of a slow host went on serving | hosts | wrong answer | fixed |
| [shrink-never-ends-once-a-missed-program-is-installed](shrink-never-ends-once-a-missed-program-is-installed.md) | `shrink` never ended once a missed program had been installed | hosts | hang | fixed |
| [run-is-void-on-every-host-for-a-folder-that-cannot-be-listed](run-is-void-on-every-host-for-a-folder-that-cannot-be-listed.md) | A run was void on every host for a folder that could not be listed | hosts | hang | fixed |
| [mixed-farm-gives-no-verdict-while-a-host-is-drained](mixed-farm-gives-no-verdict-while-a-host-is-drained.md) | A farm of mixed hosts gave no verdict while a host was drained | hosts | hang | fixed |
| [full-disk-leaves-episodes-in-real-time](full-disk-leaves-episodes-in-real-time.md) | A full disk left episodes in real time | hosts | hang | fixed |
| [boot-never-leaves-a-starved-host](boot-never-leaves-a-starved-host.md) | A boot never left a starved host | hosts | hang | fixed |
| [host-is-closed-for-good-for-a-harmless-file](host-is-closed-for-good-for-a-harmless-file.md) | A host was closed for good for a harmless file | hosts | hang | fixed |
| [host-with-a-stalled-disk-holds-its-episode-for-ever](host-with-a-stalled-disk-holds-its-episode-for-ever.md) | A host with a stalled disk held its episode for ever | hosts | hang | fixed |
| [run-under-a-low-limit-makes-thirty-attempts](run-under-a-low-limit-makes-thirty-attempts.md) | `run` under `ulimit -n 256` made 30 attempts | hosts | slow | fixed |
| [low-limit-on-address-space-is-not-named](low-limit-on-address-space-is-not-named.md) | A low `ulimit -v` showed only as "exited with status 12" | hosts | lesser | fixed |
| [small-slips-of-hosts](small-slips-of-hosts.md) | Small slips of hosts | hosts | lesser | fixed |

## Teams and security

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [restore-revives-sessions-that-had-signed-out](restore-revives-sessions-that-had-signed-out.md) | A restore revived sessions that had signed out | security | loss | fixed |
| [deleted-batchs-checkpoints-stay-for-a-week](deleted-batchs-checkpoints-stay-for-a-week.md) | A deleted batch's checkpoints stayed for a week | security | loss | fixed |
| [file-that-git-ignores-is-sent-and-stored](file-that-git-ignores-is-sent-and-stored.md) | A file that git ignores was sent and stored | security | loss | fixed |
| [variable-of-a-compose-service-runs-a-command-outside](variable-of-a-compose-service-runs-a-command-outside.md) | A member's variable ran a command on the user's machine | security | loss | fixed |
| [replay-of-an-edited-file-reads-the-callers-files](replay-of-an-edited-file-reads-the-callers-files.md) | An edited folder of results read the files of whoever replayed it | security | loss | fixed |
| [python-in-the-home-folder-sends-the-whole-home](python-in-the-home-folder-sends-the-whole-home.md) | A Python in the home folder sent the whole home folder | security | loss | fixed |
| [projects-python-files-run-outside-the-guest](projects-python-files-run-outside-the-guest.md) | A project's `json.py` ran on the user's machine | security | loss | fixed |
| [farms-token-is-sent-with-the-project](farms-token-is-sent-with-the-project.md) | A farm's own token was sent with the project | security | loss | fixed |
| [farms-store-and-backups-are-readable-by-every-user](farms-store-and-backups-are-readable-by-every-user.md) | Every user of a machine could read a farm's store and backups | security | loss | fixed |
| [agent-forgets-revocations-before-the-restored-farm-has-them](agent-forgets-revocations-before-the-restored-farm-has-them.md) | An agent forgot revocations before the restored farm had them | security | loss | fixed |
| [copied-cookie-outlived-sign-out](copied-cookie-outlived-sign-out.md) | A copy of the cookie worked after Sign out | security | loss | fixed |
| [guests-of-a-containers-root-were-root](guests-of-a-containers-root-were-root.md) | The guests of a container's root were root | security | loss | fixed |
| [lifeline-on-a-follower-outlived-its-token](lifeline-on-a-follower-outlived-its-token.md) | A lifeline on a follower outlived its token | security | loss | fixed |
| [operator-cannot-fork-a-teams-cluster](operator-cannot-fork-a-teams-cluster.md) | The operator could not keep a fork of a team's cluster | security | loss | fixed |
| [other-users-can-read-and-supply-a-shelfs-trunks](other-users-can-read-and-supply-a-shelfs-trunks.md) | Other users could read and supply the trunks on an open shelf | security | loss | fixed |
| [python-sends-its-token-in-the-clear](python-sends-its-token-in-the-clear.md) | Python took a remote `http` URL beside an `https` one | security | loss | fixed |
| [read-all-token-gives-its-team-anothers-uploads](read-all-token-gives-its-team-anothers-uploads.md) | A `read-all` token gave its team another's uploads | security | loss | fixed |
| [replay-starts-from-another-teams-checkpoint](replay-starts-from-another-teams-checkpoint.md) | A replay could start from another team's checkpoint | security | loss | fixed |
| [restore-brings-a-revoked-token-back](restore-brings-a-revoked-token-back.md) | A restore into an empty store brought a revoked token back | security | loss | fixed |
| [restore-brings-back-a-token-revoked-as-it-began](restore-brings-back-a-token-revoked-as-it-began.md) | A restore brought back a token that was revoked as it began | security | loss | fixed |
| [restore-into-a-new-place-brings-a-revoked-token-back](restore-into-a-new-place-brings-a-revoked-token-back.md) | A restore into a new place brought a revoked token back | security | loss | fixed |
| [restore-signs-a-signed-out-session-in-again](restore-signs-a-signed-out-session-in-again.md) | A restore signed a session in again | security | loss | fixed |
| [revoked-token-keeps-its-streams-after-an-outage](revoked-token-keeps-its-streams-after-an-outage.md) | A revoked token kept its streams after an outage of the store | security | loss | fixed |
| [starting-anew-before-a-restore-brings-a-revoked-token-back](starting-anew-before-a-restore-brings-a-revoked-token-back.md) | Starting anew before a restore brought a revoked token back | security | loss | fixed |
| [taken-over-guest-changes-its-forks](taken-over-guest-changes-its-forks.md) | A guest that took over its kernel could change its forks | security | loss | fixed |
| [token-goes-to-a-proxy-in-the-clear](token-goes-to-a-proxy-in-the-clear.md) | With `LOCKSTEP_TRUST=system`, a local farm's token went to the HTTP proxy in the clear | security | loss | fixed |
| [up-accepts-a-short-token](up-accepts-a-short-token.md) | `up` served other machines under a token of one letter | security | loss | fixed |
| [upload-makes-an-agent-write-outside-its-folder](upload-makes-an-agent-write-outside-its-folder.md) | An upload made an agent write outside its folder | security | loss | fixed |
| [token-revoke-gives-up-when-the-leader-fails](token-revoke-gives-up-when-the-leader-fails.md) | `token revoke` gave up when the leader failed | security | wrong answer | fixed |
| [operators-batch-for-a-team-is-called-damaged](operators-batch-for-a-team-is-called-damaged.md) | The operator's batch for a team was called damaged | security | wrong answer | fixed |
| [restore-of-an-up-that-started-anew-refuses-every-teams-token](restore-of-an-up-that-started-anew-refuses-every-teams-token.md) | A restore of an `up` that had started anew refused every team's token | security | wrong answer | fixed |
| [restored-up-refuses-every-teams-token](restored-up-refuses-every-teams-token.md) | A restored `up` refused every team's token | security | wrong answer | fixed |
| [revocation-in-a-trial-revokes-the-real-farms-token](revocation-in-a-trial-revokes-the-real-farms-token.md) | A revocation in a trial revoked the real farm's token | security | wrong answer | fixed |
| [running-up-that-started-anew-refuses-restored-tokens](running-up-that-started-anew-refuses-restored-tokens.md) | A running `up` that had started anew refused restored tokens | security | wrong answer | fixed |
| [up-started-during-its-restore-loses-every-teams-token](up-started-during-its-restore-loses-every-teams-token.md) | An `up` that was started during its restore lost every team's token | security | wrong answer | fixed |
| [capped-teams-paused-trunks-starve-other-teams](capped-teams-paused-trunks-starve-other-teams.md) | A capped team's paused trunks starved other teams | security | hang | fixed |
| [operators-open-requests-stop-every-teams-runs](operators-open-requests-stop-every-teams-runs.md) | The operator's open requests stopped every team's runs | security | hang | fixed |
| [slow-uploads-of-one-team-hold-up-all-results](slow-uploads-of-one-team-hold-up-all-results.md) | One team's slow uploads held up all results | security | hang | fixed |
| [stalled-downloads-fill-an-agents-disk](stalled-downloads-fill-an-agents-disk.md) | One team's stalled downloads filled an agent's disk | security | hang | fixed |
| [one-request-takes-all-the-leaders-memory](one-request-takes-all-the-leaders-memory.md) | One request took all the leader's memory | security | slow | fixed |
| [search-with-many-mutes-stalls-the-leader](search-with-many-mutes-stalls-the-leader.md) | A search with many mutes stalled the leader | security | slow | fixed |
| [sparse-upload-takes-all-an-agents-memory](sparse-upload-takes-all-an-agents-memory.md) | A sparse upload took all an agent's memory | security | slow | fixed |
| [stalled-downloads-exhaust-a-controllers-memory](stalled-downloads-exhaust-a-controllers-memory.md) | One team's stalled downloads could exhaust a controller's memory | security | slow | fixed |
| [closed-hosts-reason-names-another-teams-run](closed-hosts-reason-names-another-teams-run.md) | A closed host's reason named another team's run | security | lesser | fixed |
| [revoked-token-ends-a-stream-with-no-cause](revoked-token-ends-a-stream-with-no-cause.md) | A revoked token ended `exec` and `logs --follow` with an error of TLS | security | lesser | fixed |
| [signed-put-has-no-signed-length](signed-put-has-no-signed-length.md) | A signed PUT has no signed length | security | lesser | not a bug |
| [start-is-refused-for-its-own-lost-try](start-is-refused-for-its-own-lost-try.md) | A `start` was refused for the room that its own lost try took | security | lesser | fixed |
| [teams-tokens-get-small-wrong-answers](teams-tokens-get-small-wrong-answers.md) | Teams' tokens got three small wrong answers | security | lesser | fixed |

## The project's own tests

| bug | what went wrong | area | severity | state |
|---|---|---|---|---|
| [bench-passes-a-sweep-whose-faults-never-acted](bench-passes-a-sweep-whose-faults-never-acted.md) | `bench` passed a sweep whose faults never acted | tests | false pass | fixed |
| [bench-times-restores-for-boots](bench-times-restores-for-boots.md) | `bench` timed a restore where the other build booted | tests | wrong answer | fixed |
| [checker-orders-overlapping-calls](checker-orders-overlapping-calls.md) | The record's checker ordered overlapping calls by their start | tests | wrong answer | fixed |
| [etcd-does-not-take-a-member-back](etcd-does-not-take-a-member-back.md) | The fault check fails by chance, since its own backup breaks etcd | tests | wrong answer | fixed |
| [forwarded-reply-test-fails-by-chance](forwarded-reply-test-fails-by-chance.md) | The test of a forwarded reply failed once | tests | wrong answer | fixed |
| [pods-example-fails-by-chance](pods-example-fails-by-chance.md) | The example of pods failed by chance, in two ways | tests | wrong answer | fixed |
| [simultaneous-close-test-rests-on-the-date](simultaneous-close-test-rests-on-the-date.md) | The test of a simultaneous close failed at some dates | tests | wrong answer | fixed |
| [timed-tests-fail-on-crowded-cores](timed-tests-fail-on-crowded-cores.md) | Three tests of the clock failed on crowded cores | tests | wrong answer | fixed |
| [loosened-checks](loosened-checks.md) | Four checks had been made gentler, with no second opinion | tests | lesser | fixed |
