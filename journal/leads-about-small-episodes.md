# Three leads about small episodes

Models reported these of 4f9a60a0. Each was tried on that release.

## Why `echo done` stores 16 KiB

Its sealed output has 14,912 bytes. The recording is 8,701 of them, and about 7,700 of those are `/etc/ld.so.cache`, compressed. A recording [carries that file](stand-ins.md), since like hosts differ in it and
replays between them failed. The rest is `episode.json`, and the archive's headers and padding.

So it is no waste, and was left. Storing the file once for a farm would save 8 KiB an episode, and make each recording depend on one more object.

## Why only two sleepers run at once

Each batch had one core, with its controller on it too.

| each episode | at once | ended |
|---|---|---|
| `sleep 60`, warped | not watched | 1,000, three times |
| 60 sleeps of 1 s, warped | at most 2 | 755 in 70 s |
| `sleep 2`, not warped | about 75 | 1,000 in 27 s |
| `sleep 0.1`, not warped | at most 2 | 555 in 70 s |

A warped sleeper never idles, so two is right: more would only share the core. The last row is a real loss, of perhaps ten times. A kind counts as a whole core until one of it has been measured, and an agent's first measure comes after 200 ms.
It was left, since it costs only time, and only for unwarped episodes that short. A mend would learn from each cluster's end, which needs its peak of memory too, and changes how all short episodes are admitted.

## The lost attempt, and the host that was called silent

Neither showed. No attempt was lost in the 5,310 episodes above. Nor was one among 150 that slept and then all computed at once on one core, and that host was `up` in all of 105 looks, as were two others in 452.
Both causes are unknown. A host counts as silent after 3 s with no report, which a stalled machine is enough to explain, and that costs no attempt before 10 s.
