# Causes that kept coming back

Many of [the bugs](bugs/README.md) are a few mistakes, made again in new places. Fixing one case usually brought the next,
until a rule replaced the cases. A model grouped them, from the index and the entries that are named here. Use this page
as a checklist when you design or review a change.

## Passing because nothing objected

**How to recognise it.** Success is the default, and each feature has to remember to report that it did nothing. The
code prints a notice and goes on.

- [A partition with a mistyped port](bugs/planned-cut-of-an-unused-port-passes.md) dropped no packet, and the run passed.
- [A `crash` came before its service had started](bugs/crash-of-a-member-that-has-not-started-passes.md), and the run passed.

**The guard.** [A pass needs evidence](ledger.md). Every fault must name its effect in a `match` that the compiler checks.
The test is `a_fault_is_owed_until_it_has_acted_unless_it_is_optional_or_was_stored_before`.

## Guessing between two cases that look the same

**How to recognise it.** A heuristic gets one more exception with each bug, and a fix for a false pass causes a false
failure. Try to write down two situations that give the same observations and need opposite answers.

- [A leader took a network partition for dead hosts](bugs/cut-off-leader-in-a-container-loses-every-other-host.md), after
  three earlier fixes of the same guess. Both cases send no packets.
- [A `wipe` missed a database's shared volume](bugs/wipe-that-spares-what-unlink-or-lseek-finds-passes.md), and the run
  passed. A harmless logger makes the same system calls as that database.

**The guard.** Give the safe answer, and let the user declare the other case. That is how [`patience`](patience.md),
[`--new-farm`](beginning-a-farm.md), [`expected`](signals-to-checkers.md), [`--verdict` and `spared`](compose-declarations.md)
and [`may_fail()`](excusing-a-cluster.md) came about. `every_partition_keeps_every_promise` tries every combination of
broken links in a small farm.

## Taking "could not see it" for "it is not there"

**How to recognise it.** An error, an empty folder or a missing record is handled in the same branch as a real absence.

- [A controller with a mistyped bucket began a second farm](bugs/controller-on-a-wrong-bucket-leads-a-second-farm.md), and
  confirmed a batch that then disappeared.
- [An agent could not open any host file under systemd](bugs/packaged-agent-unit-serves-stale-trunks.md). It saw no file
  change, and so a stale base run passed.

**The guard.** A lookup has three results: present, absent and failed. An empty store becomes a farm only on request, as
`an_empty_store_becomes_a_farm_only_by_a_flag_of_that_day` checks.

## Taking a part for the whole

**How to recognise it.** A stream or a process ends, and the reader cannot tell a clean end from a broken one.

- [A download through nginx](bugs/cut-download-looks-whole-behind-nginx.md) stopped after 17 of 109 MB, and the command
  exited with 0.
- [Python's `farm.run` returned only the passes](bugs/python-run-gives-only-the-passes-of-a-killed-command.md) of a command
  that had been killed.

**The guard.** Every answer needs a positive sign that it is complete, and any other end is an error. See
[`exec`'s pipes](exec-pipes.md) and [Python's commands](python-commands.md). One test is
`test_a_command_that_dies_after_a_pass_raises`.

## Work that arrives after it was given up

**How to recognise it.** A request is repeated or abandoned, and the code assumes that the first try is gone. The late try
finds its target by a name that has since been reused.

- [A `pause` whose command had been killed](bugs/abandoned-order-undoes-a-later-one.md) arrived after a `resume`, and paused
  the cluster.
- [An abandoned try at a move](bugs/late-try-at-a-move-deletes-the-moved-clusters-files.md) arrived after the next try had
  succeeded, and deleted the cluster's files.

**The guard.** Every try carries an identity, which is checked in the same step as the change. See
[requests that come late](../docs/internals/farm.md#requests-that-come-late). Tests hold a request back in a proxy, as
`an_order_whose_caller_has_gone_undoes_no_later_one_under_any_leader` does.

## A duty that only the leader's memory holds

**How to recognise it.** An operation takes two commits, or a task finishes it later. Ask what the next leader would know
if this one died in between.

- [A fork's copies were confirmed in one commit and marked in the next](bugs/failed-fork-keeps-its-copies-after-a-change-of-leader.md),
  so a failed fork left them behind for good.
- [A batch's objects were deleted before the list of deletions was stored](bugs/late-write-outlives-a-deletion-that-was-cut-short.md),
  so the next leader could not finish the job.

**The guard.** [Store the duty before acting on it](unfinished-work.md). [The outside check](independent-check.md) kills
leaders under load, and its `no_leak` rule finds what they leave. [The farm's own episode](the-farm-as-an-episode.md)
searches for such orders in virtual time.

## A rule that every call site must remember

**How to recognise it.** The fix adds the same line in one more place, or every reader of a value must also check a flag.

- [`splice` forgot to take a shared volume's lease](bugs/shared-volume-gives-stale-data-to-splice.md), and read stale data.
  Several other calls had forgotten it too.
- [An untried branch was a `pass` with a flag](bugs/api-counts-untried-branches-as-passed.md), so the API and the metrics
  counted it as passed.

**The guard.** Put the rule in a type or in a single entry point, so that forgetting it does not compile. Examples are
[the volume's guard](shared-volume-guard.md), [the outcome `untried`](one-conclusion.md),
[page protections](one-door-for-protections.md) and [times from set-up](time-from-set-up.md).

## Trusting a cache

**How to recognise it.** A cached thing is checked once, or by a proxy such as its modification time. A run gives another
result with `--fresh`.

- [A file was changed through a memory mapping](bugs/shelf-misses-stores-through-a-mapping.md), which left its time alone,
  and the next run got the old contents.
- [A cleaner deleted old files from an agent's cache](bugs/cleaned-agent-cache-changes-verdicts.md). The failing test was
  among them, so the suite passed.

**The guard.** Cached folders are checked again when they are used. [A base run's key](kept-trunks.md#the-key) is the whole
episode without the parts that are known not to matter, so a new setting is in the key by default.

## A model that is kinder than the real thing

**How to recognise it.** The behaviour was written from documentation or from memory, and its tests were written by the
same author from the same source.

- [TCP under heavy loss](bugs/heavy-loss-is-kinder-than-on-linux.md) was faster than on Linux, because of two details of
  Linux's congestion control.
- [A Compose override kept a mount's old `:ro`](bugs/override-of-a-mount-keeps-read-only.md), because mounts were merged like
  any other mapping.

**The guard.** The real system is the judge: [Linux under QEMU](measured-against-linux.md), [real power cuts](ext4.md), and
[Compose itself](compose-keys.md), as in `drawn_projects_mean_what_they_mean_to_docker_compose`.

## Charging after the fact

**How to recognise it.** A guest uses time or memory first, and the guest kernel finds out later. It then has to guess whom
to charge, or it misses the use altogether.

- [A process was killed only after it had filled a shared pool](bugs/late-kill-for-memory-takes-a-second-process.md). The
  member was still over its limit, so the parent was killed too.
- [A job of 1.4 ms read as no time](bugs/rare-job-reads-as-no-time.md), because only some steps were timed.

**The guard.** [Memory that can outlive a process is charged before it is given](charging-memory.md), and
[every step is timed](every-step-is-timed.md). For time, this cause is only narrowed. A thread still pays after each burst of
work, which explains several [known issues](../docs/reference/known-issues.md).

## Holding a shared resource for as long as a client likes

**How to recognise it.** A thread, a buffer or a slot is taken from a common pool, and is released only when a client reads
or sends.

- [600 slow requests took all of a controller's threads](bugs/many-requests-at-once-hang-the-controller-for-good.md), and it
  never led again.
- [64 slow uploads from one team](bugs/slow-uploads-of-one-team-hold-up-all-results.md) kept every team's larger results from
  being stored.

**The guard.** [No thread waits for a client, and each team has its own budget](one-caller-against-all.md). The tests in
`stalled_callers.rs` stall up to 2,000 clients on a route.
