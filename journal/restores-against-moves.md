# Restores against moves

## The problem

A move's decision is its cluster's record in the store, and a restore sets that back. A fenced part that then asked "did my move happen?" was told "no" from a record that might have forgotten.

Up to 0ff946fc a restored farm looked for its clusters. For the first 10 s of every later term it withheld that answer, asked each holder where its cluster was, and rewrote the record. Testers found
more than ten bugs in that, and seven were open: two rollbacks that nothing reported, a loss, a hang, an undone drain, and two failures of ordinary moves in a farm that had merely been restored once.
Each fix had covered one order of events, and the next test built another.

## Options

| option | outcome |
|---|---|
| Look for clusters for a lease. 0ff946fc has the code, in `hosts/relocating.rs` | A host that stays away for longer lets the old copy wake. [The leader cannot tell](bugs/restore-wakes-an-old-copy-while-its-new-host-is-away.md) that from a move that was never decided. |
| Stop a drain's deadline during that wait. 7b248800 has the code | It was undone, since [a stopping agent's notice ran on](bugs/once-restored-farm-fails-a-move-at-a-change-of-leader.md). |
| Wait until every host has answered | Not built. A host that was shut down after its drain never answers, so the cluster would hang. |
| Trust a store that the restore finds whole | Not built. A store that has gone back looks whole, unless a node that knows better is there. |
| **Know, or fail** | Built. It gives up a cluster that moved after the backup of a lost store. Every cluster that is younger than the backup was given up already. |

## The rule

A try carries its epoch. "Moved" is safe in any epoch, since a record names a try's placement only if that was committed. "Not moved" is safe only in the try's own, whose log has forgotten nothing.
A part that gets neither is dropped, and one that the record does not describe counts as missing when its agent joins.

We added one thing to that. The usual reason for a move is that its old host is to be shut down, and then nobody joins to say that the part is missing. But a part that is free under a placement that the record lacks
proves the record out of date, because a move fences every part of the placement that it ends. So that fails the cluster at once.

## Which record a restore keeps

It kept the store's hosts and clusters if that state followed the backup, which [an earlier restore's does too](bugs/restoring-an-older-backup-first-undoes-a-drain.md). Now the later record wins.
The plan was a number in each record, but a leader queues a write before it knows the entry's number. So the state notes it as the log is applied, which needs nothing of any writer. A record of format 6 counts as being as late as its state.

## The model

`crates/farm/moving/tests/model.rs` runs the real state machines, on three hosts with a backup, restores of a lost or a whole store, late answers and any number of changes of leader.
It requires that no stale copy runs, that the farm's own steps always end with the cluster running or failed and no other part left, and that nothing fails without both a restore and a move.

| parts | tries | restores | late fences | states |
|---|---|---|---|---|
| 1 | 3 | 2 | no | 5,251,908 |
| 2 | 3 | 2 | no | 2,723,074 |
| 1, and 2 | 2 | 2 | yes | under a million each |

With 0ff946fc's rule, taken after its 10 s, it finds both a rollback and a hang. Leaving out any one of the three rules breaks it too. We first thought that the check at joining made it needless
for an agent to report a drop, since every restore makes agents join again. An order to fence that takes effect just after the join shows otherwise, so the model has those.

## Costs and limits

- A move that is open during a restore fails its cluster if its hosts reach no controller while the farm is halted. At first [it always did](bugs/restore-of-a-whole-store-fails-a-moving-cluster.md).
- A failed cluster's report has the last clock that the store knows, which may be the backup's.
- If the record's host never returns and no other has a free part, the cluster fails only when that host is given up.
- A store that goes back with no restore keeps its epoch. Only [nodes' notes](farm-identity.md) guard against that.
- The model has no restarts of agents, which only lose parts, and no removals that come late.

## What a tester found

The tester was a model that had written none of this.

- **One needless loss,** [now mended](bugs/restore-of-a-whole-store-fails-a-moving-cluster.md): a restore of a whole store failed any cluster that was moving.
- **Four scripts had become looser,** and [are strict again](second-readings-of-restores.md).
- **The model does drive the product's code.** Agents and the leader decide through `Standing::take`, `Register::answer` and `Register::judge`, as it does. What lies around those is written by hand in the model, so we also [run real controllers under faults](the-farm-as-an-episode.md).
- **These held.** A store and two backups that 0ff946fc's `up` had just made opened with no flag, and an older backup kept a later drain. A paused cluster kept its clock through six restores amid endless drains. A restore that was held up for 63 s exited with 3 and changed nothing. All 128 tests of `checks/` passed.
- **These stay.** A failed cluster's report may have the backup's clock. A cluster whose recorded host is gone, and whose other parts are all fenced, waits out its `patience`: such a part may as well be left over from an earlier move, so it proves nothing.
  By reading, a leader that dies as a search ends a run with no verdict can leave that run noted as kept, so that `backup` exits with 3. That errs on the safe side, and we did not get it to show.
