# Passing an episode that waits for room

## The problem

A model that tried the web page saw short batches wait for 40 s beside idle hosts. Some episodes slept in real time, and one asked for 900 GiB. Such an episode fits only an empty machine,
and a batch that finds the farm full keeps the room that comes next on every machine that it could use. So nothing started until the sleepers ended, and the reason given was "the farm is busy with other work".

## Options

Only the last was built. The others were weighed on paper.

| option | verdict |
|---|---|
| Keep no room | A large or spread episode then starves behind a stream of small ones. |
| Backfill what will end in time, as Slurm does | It needs each episode's length. `real_limit` is a generous bound, and most files set none. |
| Keep only one machine | It does nothing for a farm of one machine, and the chosen one may be the last to fall empty. It could be added to the rule below. |
| Let others pass for a fixed time | Any figure is wrong beside episodes of 30 minutes, or of one second. |
| Let others pass while clusters from before the wait are in the way by themselves | Chosen. It needs no estimate. Once those have ended nothing passes, so the wait grows by one episode at most. |

"By themselves" matters. With a simpler rule, that any older cluster on the machine lets others pass, one small sleeper would let passers fill the memory that the large episode could have had at once.

## Keeping rounds cheap

A full farm's round ends at the first batch that finds no room, and that had to stay. So a boot can be passed only if some host has a free core, and a machine is judged only when a passer would fit on it.
The turns in order end after four passers have failed. The others get theirs from the rotation, so with more than eight batches a passer may go out of turn.

Trunks do not count as earlier clusters. Passing branches would keep a trunk busy, and a busy trunk never gives way.

## What it still costs

A passer that runs for 30 minutes holds the large episode up for that long, whatever their priorities. Meanwhile the machine's other cores are idle again, now with the true reason. Only preemption would mend that.
A large episode still holds up the later episodes of its own batch.

`simulation_of_passing.rs` plays 100 seeds, with a cluster that needs an empty machine, half of one, or a core of each. It requires both bounds: small clusters keep starting, and the large one starts within one small one's life of the earlier ones' end.
