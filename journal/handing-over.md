# Stopping nodes in any order

## A leader that is told to stop

A planned stop cost as much as a crash: nothing started for 4.2 to 4.6 s, while the others waited out the lease.

| option | why not, or why |
|---|---|
| Tell a follower over HTTP | The leader does not know its followers, and the claim must still be safe if that message comes late. Not built. |
| A shorter lease | It makes every hiccup of the store a change of leader. Not built. |
| A last entry in the log | Chosen. It has a number, so it is ordered against the term's commits and against any claim. |

The entry is written only after the log's writer has been dropped, which is what stops all answers and deletions. The writer may have had an entry under way, so the resignation steps over one of its own term.
It shortens no wait for an earlier leader's lease, and none of a restore's.

With two controllers on a folder and crowded cores, the other led 58 to 238 ms after the signal, in ten tries. At 59f76a03 it took 3.7 to 4.1 s.

## An agent that cannot reach its leader's version

If the controllers were upgraded first, an old agent had nobody to hand its callers' clusters to, and the next agent deleted their folders.

| option | why not, or why |
|---|---|
| Controllers that speak the last release's link too | The link carries episodes and records in an encoding with no field names, so every such type would be kept twice. Not built. |
| A route for handing in that never changes | It does nothing for the agents of 0ff946fc, which are the ones to be upgraded. Not built. |
| The next agent hands in the folder | Chosen. Results of every release open in later ones already. |

The first version handed in whatever it found. But a killed agent has not written out its buffers, and a reader must not take a part for the whole. So an agent that stops with no leader ends its callers' clusters
and leaves each a record, and only folders with one count. Those of 0ff946fc have none, and get a notice. By hand, a paused cluster of 0ff946fc kept all its output, and one that had run for 15 s in real time lost its few lines, which were still in the buffer.

## Results that are too large for a notice

Output and `results` are one object, which is written once, so a notice that was too short for the one lost both. A second kind of object would have touched backups, restores and every reader.
Instead the agent gives up the upload 2 s before its notice ends, and stores the same object without `results`.

## What a tester found

The tester was a model that wrote none of this. Two callers ran batches through 15 rounds of SIGTERM: to the leader, to it and a follower, and to all three controllers at once.
Another led after 125 to 303 ms. All 1,144 verdicts read the same afterwards, and one attempt was lost, whose host was not running it after the change.

A spread cluster that was stopped with no leader kept its output in all five orders, but [lost its `results` silently](bugs/spread-cluster-stopped-with-no-leader-loses-results-silently.md) in two.
