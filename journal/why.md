# Finding the moment at which a failure became likely

`lockstep why` forks a failed run at earlier times, gives each fork new chance, and counts those that fail the same way.

## What is drawn afresh

The seed and the measured computing are. The question was what to do with the run's later faults.

| later faults are | a fault that always breaks the system | bad luck at 20 s, which a restart at 205 s brings out |
|---|---|---|
| kept | 100% from the boot: no moment | a jump at 20 s |
| dropped | a jump at the fault | a jump at 205 s, which is only where it showed |
| drawn again | a jump at the fault | both, blurred. A folder of results does not have its sweep, and a written fault has none. |

Each of the first two misses one kind of cause, so it measures both, and names each one's jump. After the last fault they are the same curve, and share their runs.
Faults in force are still undone, or a partition would turn every fork into a timeout.

## Forks, or episodes

Branches of a trunk at each time were the obvious way. But members read their branch's name, and drivers choose their scenario by it. So each try is an episode that follows the recording,
takes an unnamed fork, and still passes the run's own later forks. Those share the trunks that a search keeps along a recording, which plain batches now use too. Their own seeds are removed, or the old chance would come back.

## Where to fork next

Four runs at each of seven even times and around each fault, and then at three more inside the interval that best parts few failures from many, by Fisher's test on the pooled sides.
Pooling lets later rounds take back a wrong turn, which plain bisection cannot. But it also finds a best cut in a slow rise. So the answer is judged by its two ends alone, with 12 to 48 runs each, and is widened until they differ at 0.001.

The unit tests simulate this on an episode of ten minutes, with 200 seeds each. A step from 0 to 100% is always placed within a second, one from 30% to 100% at least 190 times, and a slow rise is called sharp at most 4 times.

## Limits

It names one jump for each curve. A program that seeds its own generator has drawn all its luck by then, so the jump is at that moment and not at the draw.

On 8 cores under a load of over 100, with a debug build, the tutorial's Redis failure took 108 forks and 25 s, and one of `examples/leases/unfenced.toml` 228 forks and 24 s. Of that one's two faults it named the freeze, to the millisecond.

## Planted causes

`benches/why.py` has Redis, two clients and a check at two minutes, with two harmless freezes. Three seeds each, with the release build of 159198b6 on three crowded cores.

| cause | true time | named | real seconds |
|---|---|---|---|
| a client skips its write by chance | 20.4 s | 20.47 s in each | 27, 24, 20 |
| the clients draw delays that lose an update | 33.7 s | 33.60 s in each | 22, 22, 27 |
| a fault restarts Redis | 47.3 s | 47.300 s in each | 10, 8, 10 |
