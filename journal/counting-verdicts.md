# Counting wrong verdicts

One false failure in 100,000 turns most suites red. `benches/verdicts.py` runs cheap episodes of five real systems under drawn faults, with verdicts that are known by construction. A tenth must fail, with one cause.

| build | machine | Redis | SQLite | NATS | PostgreSQL | etcd | unexpected |
|---|---|---|---|---|---|---|---|
| 60a10b8a | 3 cores of an EPYC, under a load of 70 to 130 | 10,000 | 9,000 | 5,000 | 2,000 | 2,000 | 2 |

Both were the benchmark's own. Their replays with `--strace driver` showed that a request had come in the millisecond in which a restarted Redis answers `LOADING`.
`redis-cli` prints an empty line after that, and the driver's `grep -x '[0-9]*'` took it for an acknowledgement. The tutorial's client had the same slip.

So 28,000 episodes gave no wrong verdict of Lockstep's, which bounds the rate only at about one in 9,000. They took 85 minutes there. The whole 300,000 are still to run.
