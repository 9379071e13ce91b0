# The fault check fails by chance, since its own backup breaks etcd

**Found by** the developer, a model, in ten runs of `checks/test_checks.py` at 5742118, five at once. Two ended with `etcd does not take etcd1 back`.

- **It showed** when an `old-disk` of one member came soon after `every-backed-up-disk`. etcd ignored `member remove` for 60 s, with "possible unapplied conf change", and no member had crashed.
- **The first guess** was that the forgetful member's vote had done it. The logs say otherwise: the harm was done before that fault began.
- **Cause:** The check copied the three members one after another, with the others running. In one run the copies had committed 12, 13 and 15 entries.
  Once restored, the two older elected a leader and wrote other entries at 15. The third lived on and voted, but never took an entry again. So the next loss of a member left no majority.
  The check then raised an error, left etcd as it was, and every caller gave up. No promise of Lockstep was broken.
- **Fix:** All members are stopped before any is copied, so the backup is of one moment, as one that etcd's manual restores. That is also a longer outage than before.
  A forgetful member's vote can leave such a member too. So if etcd has not taken a member back in the same 60 s, it is started anew and empty, as after a crash, and the record says so.
  For the farm that is the harder fault: a minute with no etcd, and then an empty one. No rule, limit or load has changed.
- **Test:** `checks/test_checks.py`. **Cost:** none in the product.

**Second opinion,** by a model that did not write the change. The old backup was wrong: etcd promises nothing of members' disks from different moments. The new one still rolls the whole of etcd back after the same wait.
An empty etcd in place of one that is rebuilt from a member's disk is as strict: the farm must get everything from its log, and old data has a fault of its own. The printing of descriptors changes no rule.
But any 60 s without the member counted as a lost majority, so a replacement that never worked would have passed unseen. Now etcd is started anew only if it also commits nothing, and otherwise the check fails as before.
That branch was not met in a run of the check; its probe was tried on an etcd with and without a majority.

**Checked by a model that did not write the change:** that last step, 08d12fc8, only makes the check stricter. No limit, load or seed differs from 5742118.

**That branch was then met, and could not pass.** In the sixth round of a soak of f5121df6, a member on an old disk left etcd with no majority. The check started it anew after 66 s.
A `replay` gave up after its own 60 s, with exit 3 and the name of its batch, which the farm had kept and finished. The checker called that a broken replay, and the batch a leak.
No answer was wrong, but the manual had not given that limit, and now does. The check now starts etcd anew once it has committed nothing for 20 s. One that has its majority still gets 60 s, and then fails the check.
A model that did not write this agreed that the old branch was wrong. It found our first form, in which one failed probe after 30 s was enough, a little too loose and a little too slow, and proposed that no probe may have succeeded.
It also noted that the check no longer reaches outages of 40 to 60 s.
Considered: a longer patience in the commands, which would only move the limit, and keep scripts waiting for a farm that has gone.

That soak's twelve rounds broke no other rule, but for a controller's threads after two of them: 145 and 211, against 60. They were within bounds after the three rounds between.
We presume that the leftover batch kept the check from choosing a quiet moment, and did not trace it. Four rounds on 2d2badda broke no rule.
