# An operator's test of the new store, and a second opinion on its tests

A model that wrote none of [the store](one-truth.md) or [its check](checking-one-truth.md) tried it on e4bbbaf0, once for each case.

| tried | result |
|---|---|
| Upgrades of real farms of 4f9a60a0: `up`, embedded on a folder and on SeaweedFS, and etcd with two controllers. Each had finished, cancelled, deleted and queued batches, a search and callers' clusters. | All opened whole. A batch that was submitted again under its name ran nothing twice. |
| 14 kills during and just after the import on a folder, and 9 on S3; an import on a full disk | Nothing was lost. |
| An old leader that was restarted, paused and woken beside a new controller, under submissions | All 39 confirmed batches were imported, and the old one exited. |
| The old Python client, curl, and the old `start` and `fork` | Their clusters outlived the 8 s for a claim, and all 1,201 batches were listed. |
| Submit, list, follow, read and delete through two controllers, with a pause and a kill | In 411 rounds no read missed a confirmed change, and no verdict was taken back. |
| Backups under load, restored on a folder and on S3; both commands on full disks; a mount taken away | No confirmed work was lost, and nothing was written beneath the mount. |

It found [a restore of the wrong farm](bugs/restore-into-a-folder-sets-back-the-live-farm.md), [a silent backup](bugs/backup-says-nothing-of-missing-results.md), [a wrong count](bugs/earlier-batches-come-from-no-boots.md) and [a wrong refusal](bugs/later-episode-is-called-damaged.md).
Three things were left. A backup may be put inside the farm's own `v1/` or `state/`, and may be restored onto itself. Once `store.redb` is deleted, the old `up` begins an empty farm on the same objects; after 4 s of that with no work, the new one was whole.

## Are the replacements as strict?

This is by reading. Every test that the table names exists. The rows on `term`, `term::log`, `embedded`, the mark, a full etcd and tries were compared only by their tests' names, so they are **not confirmed** case by case.

| test or rule | opinion |
|---|---|
| `farm_forgetting` | It asserts verdicts, a cancellation, a removal and an acceptance. The promise is weaker: the farm refuses, where it mended itself. |
| A boot on an older `store.redb` | The same assertions, but now after a `restore`. A silent set-back is in `farm_forgetting`. |
| A member of etcd dies under load | Harsher, since the whole store stops. |
| The lease counts a suspend | The clock's test is the same. `a_lease_runs_out_in_a_suspend` asks only the lease, and no leader. |
| A host that has not refused an episode | As strict. Its second episode needs another program, now that a refusal covers all with the same. |
| Heartbeats under the lock | As strict: the same states after 100 ticks. |
| `Stores::lead` and `reads.rs` wait for the commit | Sound, as a reply does so too. Those tests would not notice a handler that skipped the wait. |
| `wrong_store_is_refused` | Stricter, but it takes any 200 without reading it, and sets the store back only 2 s after the last confirmed batch. |
| etcd emptied or set back under load, with nothing lost | **Weaker, by design.** The backup is made with the controllers paused, so nothing can be lost. There is no second copy to test. |
| No key is left | **Weaker** until a run lasts ten minutes: none has seen a `deleted/` key go. The exception for trunks is tight. |
| No attempt is lost to the store | As strict outside the store's faults. Inside them it excuses what the manual says never counts, so that promise is not checked by this rule. |

## The check's limits

A third model held these against the manual.

| limit | outcome |
|---|---|
| A takeover in 30 s | **Now 6 s,** and 10 s if the leader is cut off only from its hosts. On three cores under a load of 90, four kills and five cuts from the store took 4.0 to 4.2 s. Five cuts from the hosts took 8.0 to 8.2 s, which the manual had not told apart. |
| Failed attempts in the log are excused until 2 s after a fault of the store | Right for the log: a cluster can fail then. The promise is that it does not count, and a **new rule** holds the reports to that. |
| A `deleted/` key is excused for 600 s | Right. Each key has its own date, 5, 60 or 600 s ahead, and one that is past it is a leak. So a run of over a minute sees the first two kinds go. Only the last needs the soak. |
| A store is set back only 2 s after a commit | Right. The manual promises that nodes remember to within about a second. A set-back within that second is still untried. |

`--fresh` in the tests' `Farm::start` is right too: no assertion changed, and without it a test's processes and boots would depend on whether the host took 2 s.
The cost is that the default path of `start --until` is left to the tests that call it themselves, as those of stored trunks and moves do.

## A second opinion on two later changes

A model that wrote neither read them, and tried both on real nodes.

**The takeover's limits are right, and stricter.** The record still waits 30 s, so the faults last as long as before, and only the judging changed. On a folder, under a load of over 200,
three kills and three pauses took 3.8 to 4.2 s. It did not time a cut. Two gaps are left:

- The 10 s go to every `cut`. On a bucket that unplugs the leader from the store too, for which the manual gives 4 s.
- The planted fault is a kill of 6 s, so nothing shows that a late takeover after a cut is caught.

**`a_trunk_leaves_a_host_that_is_drained_or_has_no_disk_once_another_can_take_it` is right, but narrower.** A drained trunk now moves, and is given up only once its move is stuck, so the old
expectation was wrong. The test runs no mover, and sets `is_stuck` itself. Its assertions, its time limit and its half about a full disk are as they were, and `a_trunk_moves_both_on_its_way_and_at_its_fork` has the new rule.
Neither shows that a failed move sets that mark, so the two are not quite as strict as the old one. By hand it does. A trunk with 15 branches was drained towards a host with another `/usr/bin/sleep`, where no snapshot of it fits.
The host was empty in 3 s (2 s before the change), and every branch passed at its first attempt.

## A reset in the test of 82a61bc's etcd

Before the switch it once failed under load, as `collect` got "Connection reset by peer; no controller has answered yet". Today's form passed 20 of 20 runs, five at a time on two cores beside two busy loops.
It waits for the first controller's exit, and then for the second's readiness and its agent, so no race shows in the test. What reset the connection is not known.
The client's half [was mended later](bugs/first-request-is-not-repeated-after-a-reset.md).

## A test that expected too much

A controller that could not reach etcd was expected never to lead. It did so once, on a crowded machine. Another had imported the store by then, after which no leader needs etcd and either may win.
The test now stops it before the other starts.

## Three more that failed by chance

| test | cause | change |
|---|---|---|
| A controller's peak of memory | A later reading of the peak was lower, and the subtraction overflowed. | It saturates. |
| The API against its description | Hypothesis found its own drawn episodes too large. No request had failed. | Its checks of its own generator's size and speed are off. |
| A forwarder that runs out of descriptors never served again | **Not isolated.** Eight of 48 runs side by side had not ended after 28 s. | Two possible causes were closed. The client took its own lack of descriptors for a farm that is out of reach, and the test's server would die if a client had reset its connection. Then 24 of 24 passed, within 45 s. |

Nobody else has checked these three changes.
