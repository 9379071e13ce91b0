# Hunting published faults in real systems

## The problem

Planted bugs are written by those who write the search, so they prove little. The aim was three published faults in unmodified releases, each
within 10 core-minutes, from an episode that says nothing of when or whom to hit.

All the hunts in `examples/hunts` (23979cb) share one workload: clients add unique items for 70 s, and from 90 s on every acknowledged one must be
readable. Only what stays wrong for a minute counts, so slow recovery is no finding. Each sweep was written once, before its first search, and was not
tuned. The kinds of fault were chosen knowing the published fault, with others beside them.

## What it cost

`lockstep search FILE --first --seed N` for N from 1 to 5, built at 18c1269, with one job (four for the lone etcd). Core-seconds are the kernel's
`task-clock` count over the command and all that it started. The machine had 32 cores and a load of 45 to 160.

| hunt | published as | core-seconds to find | with shrinking | branches to find | faults left |
|---|---|---|---|---|---|
| Redis 7.0.15 under Sentinel | [Jepsen: Redis](https://aphyr.com/posts/283-jepsen-redis) | 7, 5, 5, 5, 17 | 34, 39, 32, 48, 60 | 5, 3, 5, 3, 20 | 1 each |
| NATS 2.9.10, power loss | [7564](https://github.com/nats-io/nats-server/issues/7564) | 3, 5, 3, 3, 16 | 28, 63, 54, 32, 64 | 2, 9, 4, 2, 22 | 2, 3, 3, 2, 3 |
| etcd 3.4.16, alone | [14370](https://github.com/etcd-io/etcd/issues/14370) | 74, 6, 9, 135, 122 | 96, 25, 49, 180, 155 | 255, 18, 21, 317, 290 | 2, 2, 3, 3, 3 |
| etcd 3.4.23, locks | [11457](https://github.com/etcd-io/etcd/issues/11457) | 81, 37, 185, 22, 11 | 139, 69, 328, 151, 121 | 68, 29, 119, 13, 7 | 2, 1, 3, 3, 3 |

Redis and NATS fall within the first few branches, so a blind sweep would find them too. No sweep was measured beside these, and they say nothing
of what guidance gains. The Redis and lock findings are limits of those designs, and the lone etcd's is a bug that was mended.

That these are the published faults is judged from their symptoms. The NATS report is of 2.12.1, and names both lost messages (three seeds here) and a
lost stream (two). The Redis report is of a partition, and three of the four findings that were read froze the master in its place.

## That they are not our own

- **Redis, on plain Linux.** `confirm-redis.sh` runs the same servers and driver in network namespaces. With the master cut off for 10 s, it lost 93 of
  831 acknowledged writes. With no partition it kept all 829. In Lockstep, a cut of 5.3 s lost 81 of 834.
- **The lone etcd, against its mended release.** With flushes of 400 ms, 3.4.16 answers a put in 1 ms, and a power loss just then loses it, five times
  of five at delays from 5 to 400 ms. 3.4.23 answers in 401 ms and keeps all five.

## Replays

One shrunk failure of each hunt, and a second of NATS, failed in 100 replays of 100, each with a single digest. Redis's was found and replayed at 50582b7.
Not every one did so:

- Of 14 shrunk etcd and NATS failures that were each replayed once, two differed, with exit code 3, and the NATS one did so in 100 of 100.
  Their output was the same, and the Python driver's exit
  came at another time. For one, the host's Python packages had changed meanwhile. For the other no change was named, and the cause was not found here.
- An upgrade of the host's `liblzma`, which Redis loads, ended one series after 30 replays. The other 70 were refused with the file's name, as they
  should be. A failure that must outlast upgrades needs an image.

## What failed, and wrong guesses

- **NATS under `kill -9` alone** ([6888](https://github.com/nats-io/nats-server/issues/6888), reported of 2.10.20): 757 branches and 459 core-seconds
  found nothing in 2.9.10, which may not have the fault. That episode was `nats-power.toml` with `actions = ["crash"]`.
- **etcd 3.5.0's inconsistency after a crash** was not tried: conda-forge's newest etcd is 3.4.16.
- **The lone etcd seemed out of reach.** A first search of 60 branches found nothing, nor did four kills placed by hand during a long spell of slow flushes.
  A kill just after the first slow put lost it every time. Both shrunk findings that were read have that shape: a power loss within half a second of the disk's slowing.
- **The first lock client did not keep its lease alive,** which made the finding the client's fault. It now does so every third of the lease.
- **A shrunk failure's faults do not stand alone.** Copied into a plain episode and booted afresh, Redis's failed in 3 runs of 3, and the others' in none
  of 3. They depend on who leads and on milliseconds. So that way of checking that no fault can be dropped tells nothing, and the claim rests on the
  shrinker's own tries, which follow the recording.
