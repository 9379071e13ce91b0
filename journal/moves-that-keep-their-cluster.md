# Moves that keep their cluster

[The decision of a move](moving-clusters.md) held under every fault. Testers lost clusters all round it: in what a try leaves behind, and in waits that lasted until the deadline.
Only the chosen options were built.

## What a try leaves behind

Everything on an agent was named by its cluster, which had been unique until clusters could come back.

| option | result |
|---|---|
| Cancel a try's work when its part is removed. | A restore runs on a thread that cannot be cancelled, and a download is worth finishing. |
| Name each folder by its placement. | It leaves a late try free to adopt a later try's part. |
| **A *stay*, which all work on a part holds.** | Chosen. It has a folder that no other living stay has, and says whether it is over. The first has the cluster's plain id, so people still find it. |

## Telling a stall from work

The snapshot was taken inside the request that fetched it, so a silence of minutes could be sound. Taking it is now a step on the link, whose heartbeats show that its host lives.
What is left is a plain transfer, which may be given up after 5 s. Each later try waits 5 s longer, so a slow path gets through in the end.

Fetching a cluster's files has no such sign, and the cluster runs meanwhile. So it is cut short only under a deadline, at a third of the time left.

A try that died between its stop and its fence kept the next one waiting for the stop's lease of 10 s, which is most of a short notice. That lease is now 2 s, and twice the last fence's time more.

## Connections

They cannot move, and the deadline would cut them anyway. A move cuts them halfway there. A fixed margin was rejected: a move takes from 0.1 s to minutes, and is not known beforehand. The half is a guess.

## The deadline

Each leader counted it afresh, so leaders that kept changing kept a drain open. A date would do wrong after a step of the clock. The time that leaders have seen pass is stored instead, a hundred times at most.
`the_next_leader_goes_on_counting_a_drains_deadline` shows it.

## The test

`move_faults` puts a proxy between two agents and their leader, which knows a move's 13 requests. Before and after each, it kills the leader, breaks the connection, stalls it, or stalls it and breaks all others.
A stalled request is delivered once the cluster has moved. In all 104 cases the cluster is the same afterwards, and ends with the digest of a run that never moved.
On four cores the kills and breaks take 12 s each, and the stalls 40 s, nearly all of it waiting. It has no spread cluster, and fails no request to the store.

The tests of `move_hindrances`, `tied_batches` and `setup_twins`, and the new ones of `small_disks`, fail on 9b1f49ad. The leader's tests with played agents were not run against the old code. There the testers' scripts, where there are any, show the difference.

## Left as they were

- A proxy that fails a download for half an hour [still ends an episode](bugs/proxys-lasting-502-has-no-bound-on-attempts.md). The other choice is a batch that never ends.
- An agent whose very first start is in a shortage [takes that room for all there is](full-disks.md).

## When a try is given up

| | |
|---|---|
| Halfway to the deadline | a move cuts those connections, once its new host is ready. If the only host with room is cut off from the others, it goes there, and waits for the cut to end. In a paused cluster it cuts a `forward` connection as soon as its client has stopped sending for good. |
| A try is given up | if its drain is undone, if its new host takes no more work, if its snapshot's transfer stalls for 5 s, or if fetching its files takes a third of the time that is left. A host on which a try has failed comes after all others. |
| A snapshot | leaves 64 MiB of a disk to running clusters, or a quarter if that is less, as `save`, `core` and `cp` do. The old host keeps it in memory if its disk has no room. |
