# What is promised, and what checks it

## The problem

The manual was rewritten, and gained many features. A promise that nothing checks is a guess. So somebody who wrote none of the product read the brief and the
manual, listed their promises, and looked for the check of each. The gaps that mattered most were closed, and the whole was [recorded again](#the-records).

## The promises

A name in `code` is a rule of [the outside record](../checks/README.md), which applies it under load while nodes fail. A name in *italics* is a file of tests in
`crates/cli/tests/end_to_end`, or in `python/tests` if it begins with `test_`. Tests were matched by their names and their files' summaries, and were not audited
line by line. **Bold** marks what no test and no rule checks. The [known issues](../docs/reference/known-issues.md) are the admitted exceptions.

### The brief

| promise | checked by |
|---|---|
| Clocks only move forward, and each warp gives every member the same offset. | `readings_rise`, `status_rises`, `offsets_agree`, `never_split` |
| No timer fires early. In jump mode none fires late. | `no_early_timer`, `no_late_timer` |
| A warp is all-or-none, and is logged before resume. After a crash a cluster is whole or failed. | `never_split`, `log_is_whole`, `seen_warps_are_logged`, `goes_on_or_fails`; *warps* |
| No warp happens during a message, a disk write or a hold, and declines are counted. | `no_warp_in_transit`, `no_warp_in_flush`, `no_warp_in_hold`, `packets_on_time`, `declines_are_counted` |
| A fork starts at its source's clock, and a warp moves no relative. | `stops_are_exact`, `readings_rise`; *fork* |
| A guest's only clocks, timers and network come from its agent. | `only_cluster_time`; *time*, *hostile*, the sandbox's `confinement.rs` |
| A pause stays under 1 ms at p99, with 300 clusters. | **Benchmarks only.** Spread clusters can miss it, which is a known issue. |
| 300 clusters run on 60 hosts, for 40,000 episodes a day. | **Benchmarks only,** and [earlier runs on real machines](sixty-machines.md). |

### Verdicts and faults

| promise | checked by |
|---|---|
| The six outcomes and the exit codes follow the manual's tables. | `verdicts_are_right`, `same_as_stock_clock`; *verdicts*, *run*, *conclusions* |
| A pass means that every member started and every fault took effect. | `planned_faults_happen`, `faults_are_felt`, `own_faults_are_felt`; *ledger*, *faults_in_force* |
| A branch whose random fault missed is `untried`. A sweep that tested too little exits with 1. | `untried_is_true`; *ledger*, *conclusions* |
| An unexpected signal that reaches the test prevents a pass. | *signal_faults* |
| Power losses, crashes, freezes, signals, partitions, links, disks, clocks and throttles act as described. | `faults_are_felt`, `untried_is_true`; *faults*, *power_loss*, *write_back*, *dates* |
| So do `shutdown`, `wipe`, `corrupt`, stalls, MTUs, refusals, zones and a disk fault's `path`. | *shutdowns*, *damage*, *zones*, *names_and_paths* |
| `lookup`, `reset` and `readdress` act as described, and are no pass if they meet nothing. | `names_follow_their_faults`, `resets_are_felt`; *names_and_paths* |
| An aimed fault hits whoever has the role then, or that portion of the group. With no target it is no pass. | `aimed_faults_hit_their_role`; *aimed_faults* |
| A custom action runs once, and is undone in the same member. One that fails is no pass. | `actions_run_once_and_are_undone`; *aimed_faults* |
| A restart policy restarts as stated. A crash loop is no pass, and a lasting one fails. | `policies_restart_as_stated`; *compose/crash_loops*, *compose/ledger* |
| A false `always` assertion fails at once. Antithesis's SDKs work unchanged. | `verdicts_are_right`; *assertions* |
| A guest can inject faults and run commands in other members, only with `guest_faults`. | *faults*, *remote_commands* |
| Input past a stated limit is refused with exit code 2. A cap on output changes no verdict. | *bad_input*, *small_files*, *members* |

### Suites, histories and evidence

| promise | checked by |
|---|---|
| With `each`, every test has one verdict. A killed test fails, and a skipped one is marked. | `each_test_has_its_verdict`; *suites* |
| Each test has a fork of its own. | `each_test_has_its_own_fork`; *suites* |
| pytest, Go, Ginkgo and Cargo are listed and judged as their own reports say. Only the stated files and variables are sent. | *suites* |
| `--only-failed` is never a pass of the whole. What failed last time starts first. | *repeats_of_failures* |
| A history's anomaly fails the episode, and every reported anomaly is real. | `histories_are_judged_rightly` for sets; *histories*, *test_histories*, and `host/history`'s tests for all models |
| A history that proves nothing is `incomplete`. `recovers_within` is enforced. | *histories* |
| `on_failure` runs in a fork of each failed branch, and changes no verdict, output or replay. | `evidence_is_its_own`, `replays_are_exact`; *evidence* |
| A failure whose host is lost during the collection lets no later attempt pass. | *evidence_and_faults* |
| Failures are grouped by cause, and `new` is true. | *failures*, *test_failures*, *test_runners* |

### Forks, snapshots and replays

| promise | checked by |
|---|---|
| A fork has all of its source's state and nothing of a relative's. It is all-or-none. | `disks_are_private`, `packets_arrive_once`, `forks_are_all_or_none`; *fork* |
| A cached or stored base run is never stale, and serves at most 50 branches. | `no_stale_trunk`, `kept_is_as_booted`, `trunks_retire`; *kept_trunks*, *stored_trunks*, *shared_pasts* |
| A saved cluster starts as a fork of itself, on any farm. | `saves_are_exact`; *saved_clusters* |
| A moved cluster is the same cluster. It never rolls back or runs twice. | `moves_change_nothing`, `drained_hosts_are_empty`; *moves*, *move_faults* |
| A checkpoint changes no run. The next attempt goes on from it, and still replays from boot. | `checkpoints_lose_nothing`, `free_runs_agree`, `replays_are_exact`; *long_runs* |
| A run replays exactly on any host, or its report says why not. | `replays_are_exact`, `runs_are_replayable`, `sessions_replay`; *replay*, *telltales* |
| With free computing, a seed and a date give one run. | `free_runs_agree`; *lanes* |
| `exec`, `forward` and `cp` give everything, or fail. A hold prevents warps. | `streams_are_whole`, `copies_are_whole`, `holds_keep_real_time`; *streams*, *exec_output* |
| A cluster with `cores` forks and replays on any number of cores. | *large_clusters*, with 300 members |
| A cluster can have 2,000 members, and Kubernetes a hundred nodes. | **Benchmarks and an example, by hand.** |

### Searches

| promise | checked by |
|---|---|
| A search finds and shrinks a bug, invents none, and outlives its nodes. | `search_finds_the_bug`, `search_keeps_its_findings`; *search*, *farm_search* |
| It exits with 0 only if every branch was checked to its end. | `clean_search_is_checked`, `search_counts_every_branch` |
| `retry` says `fixed` only if the whole plan and the new file pass. | `retry_tells_a_fix`; *retries*, *findings* |
| Coverage steers a search, and `why` finds the moment. | *coverage*, *why* |

### Kubernetes, Compose and guests

| promise | checked by |
|---|---|
| `[kubernetes]` gives a kubeadm cluster with default timers, which forks and replays. | *kubernetes*; on a failing farm, `checks/main_job.py` |
| A stage is reused only if its inputs are unchanged. | *stages* |
| Faults for pods act as described. Network policies are enforced. | *aimed_faults*, *network_policies* |
| A suite for kind runs unchanged, no stale image is used, and an ignored refusal fails. | *kubernetes/kind_suites* |
| A failure has its pods' logs, events and objects. | *kubernetes/evidence* |
| The cluster conforms to Kubernetes. | **By hand only:** `checks/conformance`. |
| `version` may be any release from 1.31 to 1.34. | *kubernetes* upgrades one node. **No test boots all four.** |
| Compose's listed keys act as in Docker, and others are refused by name. | *compose/services*, *compose/mounts*. Files are compared with `docker-compose config`. **No run is compared with a Docker engine's.** |
| A shared volume is coherent, and no fault passes it by unnoticed. | *compose/coherence*, *compose/spared* |
| Test templates run as their prefixes say. | *compose/templates*, *compose/ledger* |
| Images load from archives and registries, and bad ones are refused. | *images*, *compose/registries* |
| Programs behave as on Linux, but for the listed differences. | The guest programs that are compared with Linux; *programs*, *containers*, *netfilter* |
| The largest process is killed at a memory limit. | *memory*, *memory_kills* |

### The farm

| promise | checked by |
|---|---|
| A fault of the farm changes no verdict, and loses no accepted episode. | `verdicts_are_right`, `one_verdict_each`, `verdicts_stay`, `collect_is_whole` |
| A live cluster fails only if its host is dead, or unreachable for its `patience`. | `outlasts_silence`; *farm_leading*, *farm_failures* |
| A leader is replaced when its 4 s lease ends, and an old one gives no old answer. | `another_takes_over`, `no_old_answer` |
| A leader that gets SIGTERM usually hands over within a second. | `another_takes_over` allows 3 s. **Nothing bounds the one second.** |
| A missing, foreign or rolled-back store is refused. | `wrong_store_is_refused`, `empty_place_stays_empty`; *farm_identity* |
| A backup has all that was confirmed, and a restore rolls no cluster back. | `verdicts_stay`, `status_rises`; *farm_restores*; `checks/main_job.py` |
| `run` outlasts an outage of the store, which costs no attempt. | `outage_costs_no_attempt`; *ci_jobs* |
| A host that lacks a file or has a stalled disk is closed and named, and opens again. | `verdicts_are_right`, `only_sick_hosts_are_blamed`; *sick_hosts* |
| So is a host that is slow or computes wrongly. A starved one is named. | The same rules, **but only on a build with the tests' hooks,** where the host poses as such; *audits*, *starved_hosts* |
| A host that is short of disk, memory or processes changes no verdict. | *host_faults*, *small_disks*, *farm_memory* |
| An orderly stop keeps a live cluster's output and `results`. | *upgrades*, *handovers* |
| A token has just its rights, teams see only their own, and a revocation lasts. | `tokens_have_their_rights`, `teams_see_only_their_own`, `stays_revoked`; *team_rights* |
| Shares follow weights, priorities and caps. | `weights_hold` without faults, `priorities_hold`, `caps_hold` |
| An older CI job cancels no newer one. The autoscaler's metrics are true. | *ci_jobs*, *elastic_farms* |
| Nothing leaks, and no node crashes. | `no_leak`, `no_crash` |
| The page only reads, shows only the team's own, and shows output as text. | *test_page*, *test_timeline* |
| A folder, S3 or Azure serves as the store. | The record has a folder and a model of S3, and tests have SeaweedFS. **Azure was tried only by hand, on its emulator.** |
| Every release opens what any earlier one stored. | *stored*, *farm_import* |

### The manual itself

| promise | checked by |
|---|---|
| The tutorials' commands work, links lead somewhere, and episode files in the text are valid. | *test_docs*, *test_kubernetes_tutorial*, *test_compose_tutorial* |
| The examples give their verdicts. | *examples* |
| Lockstep installs as the guide says, and runs without root. | `.ci/as-a-user`. **The git URL and the container image are tried only by hand.** |
| Every known issue still shows. | `reproducers/` |
| The performance page's figures are true. | **Benchmarks only.** |

## What the record lacked

The record already had hosts that lack a program, stall, or pose as slow, starved or wrong. But it had none of the episodes' new features. They had end-to-end tests, some
with one planned fault of the farm, and had never met random faults under load. `checks/features.py` now adds them to the long record.

- **Each rule works its answer out from what guests printed,** and not from the report. Members claim the lead at random times, so only the output says whom a fault
  for `leader` must hit. A history's client prints what was acknowledged and what it read, so the rule counts the lost writes by itself.
- **Checkpoints come every 3 s for all episodes,** and not only for the long one. So every other rule also judges runs that were checkpointed.
- **`planned_faults_happen` is not applied to these batches.** A report lists an aimed fault and then each member that it hit, which that rule would call surplus.
  Loosening it for all episodes was the other option. Instead, the new rules look for each fault's effect in the guests.
- **The short form has none of this,** since CI has no time left. So `plant_features.py` plants breaches in a long record, and is run by hand.

Left out: Kubernetes and Compose, whose episodes are too large for this mix, large clusters, test runners other than a plain list, and models other than sets.

## The records

These are all the long records of that day, in order. Each had eight cores, not always to itself, of a machine whose load was between 28 and 156. No record was repeated on the same build.

| build | store | new load | faults | verdicts | replays | resumed from a checkpoint | breaches |
|---|---|---|---|---|---|---|---|
| about 3a02f285 | folder | no | 33 | 4,070 | 57 | | none |
| about 3a02f285 | S3 | yes | 37 | 3,755 | 58 | 0 | none |
| ab143c7b, with hooks | folder | yes | 37 | 4,326 | 80 | 3 | none |
| 8a266928, with hooks | S3 | yes | 41 | 4,209 | 78 | 1 | **one,** of `goes_on_or_fails` |
| 0d25fae0, with hooks | S3 | yes | 41 | 4,065 | 79 | 3 | none |
| 0d25fae0 | folder | yes | 34 | 5,605 | 149 | 5 | none |
| 0d25fae0 | S3 | yes | 38 | 3,994 | 83 | 5 | **one,** of `no_leak` |

Only the builds with hooks had hosts that were slow, starved or wrong. All had one that lacked a program, and one whose disk stalled. No record had a wrong, lost or
changed verdict, a wrong clock, or a replay that differed. One more record never started, because it ran from a copy of `checks/` that lacked the model of S3.

- **Planted breaches.** `plant_features.py` found 37 of 37 in the last record. The short form found its own 128, and had no breach on S3 or on a folder. Its third farm was cut off by a time limit from outside.
- **The main job.** `main_job.py` passed in 610 s at 6eb1257c. Six of six kubeadm episodes passed through a killed leader, a killed agent and a drain, and the restored farm gave the same files.
- **A wrong guess.** We expected random kills to meet the long episode. None did in the second record, so the rule about checkpoints passed for lack of evidence.
  The recorder now kills that episode's host on purpose, and the run must resume.

### A lost warp log: the rule was wrong

A client asked for a live cluster's warps just as the cluster's agent was killed. It got 404, "it was lost with the cluster's hosts", and the cluster was reported failed.
`goes_on_or_fails` took every 404 for a forgotten cluster, although `tokens_have_their_rights` has allowed this very reply since 34cc7751.

The rule now accepts that one reply, under faults only, and only if the next status reports the failure. [A second reader](second-readings-of-the-last-fixes.md) ruled it as strict.
All seven records were judged by the old rule.

### An idle agent's cache stayed over its limit

After the last record's faults, an idle agent with `--cache=64KiB` kept 18.1 MB on its disk for 90 s. The rule allows a growth of 16 MiB.

An agent trimmed its cache to `--cache` only just before it fetched something. Its periodic check trimmed only for a short disk. So the files that were in use at its last fetch stayed
until its next one. The recorder's next step cleared that disk, so the cause is inferred from the code and the sizes: idle agents held up to three of the load's 5 MiB files in all
records, and 2 MB more only with the new load. A lone agent with that limit confirmed it: 70 s after one episode with a 5 MiB file, its cache still had the file.

The excess is bounded by what was in use at once, and no verdict or stored data depends on it. But the manual said that an agent drops unused
files when its cache passes the limit, so the product was at fault. The allowance was not raised. [f0658bdc fixes it](bugs/idle-agents-cache-stays-over-its-capacity.md), and came after all the records in the table above.

### A fault hit an earlier leader

Two more records ran after that fix, at 37a80217. The one on S3 had 38 faults, 4,155 verdicts and no breach. The one on a folder had 34 faults and 6,049 verdicts, and
broke `actions_run_once_and_are_undone`. That was [a real bug](bugs/fault-hits-an-earlier-holder-of-a-printed-role.md), which is fixed.
