# A restore as one fenced operation

## The problem

A restore read the store's state, replaced it with an empty stand-in, copied, and then replaced whatever was there. Testers lost confirmed work at each seam: it acted on an old reading,
could not go back, could end twice, and took its own write for another's.

## Options

| option | outcome |
|---|---|
| Two epochs as before, with both numbers fixed at the start | On paper, two restores that both stall can still take effect one after the other. |
| The new state as an entry of the log | The log would order it, but every reader would need a new format. |
| A restore that leads, and renews a lease | A copy that fills a slow link would lose the lease. |
| **A claim that names the next epoch's number** | Only this was built. |

## The rule

The claim halts the farm and gives the state, with all that was confirmed. That state stays, since a restore only adds objects. A restore that finds a number takes it over, and a snapshot's name
can be created only once, so only one of them begins that epoch. It needs no lease, except to delete what it added if it fails. A log that is missing or damaged cannot be claimed, so what is left of it
first begins a halted epoch, with the lowest number that will do, chosen before it is read.

An epoch gives up what was changed before its date, or before the latest date in the state that it replaces. If the restoring machine's date is behind and the store was lost, a node refuses and halts the farm with its position, and `--as-it-is` then goes past that.

Revocations, forgotten farms, hosts and the places of callers' clusters are carried over.

## The test

`farm/tests/interruptions.rs` kills, pauses and fails each request, before and after it is applied, and repeats each, in seeded virtual time. It does so for four kinds of restore, both ends of a backup, and a deletion, in about 8 s in all.
Writing it showed one more hole in the design: a restore that was paused after its halted epoch went on to claim the later one. It now stays in the epoch that it first saw.

## Costs and limits

A restore reads each object that the store has, where it used to write it. It was not timed. If the log is damaged, a controller that still has it in memory can lead again 12 s after it was stopped,
and a restore that stalls for that long just before its halted epoch drops what that confirms. A store that ignores `If-None-Match` cannot order restores.

## Step by step

`restore` checks the whole backup, and that a folder has room for it. It then halts the farm with an entry of the log, waits out the leader's lease, copies what the store lacks, and begins a new *epoch*.
The halt names that epoch's number, so of restores that overlap only one takes effect. One that cannot copy deletes what it has added, and lifts its halt.
In S3 a deletion may be on its way, so each object gets a twin under `twins-1/` that stands in for it, and a recent deletion adds 30 s. It gives up an entry of the log, and all later ones, once that has given 500 for a minute.
A node accepts the epoch unless it has seen the farm change after that began.
