# A ledger of what a run owes

**Problem.** A pass was what was left when nothing objected. Each fault chose between a notice and a miss, and the templates dropped work in three places.
Two rounds had mended such cases one by one, and models then found over a dozen more. That count is how we knew that the default was wrong, and not the cases.

**Design.** A fault must name its `Effect` as it comes due, in a match that the compiler checks. Anything but `Acted` is a debt until evidence meets it, or a `Waiver` holds.
Starts, forks, tests and recoveries are debts too. [The manual](../docs/reference/outcomes.md#what-a-pass-requires) has the list. A debt is a claim on the time of the verdict, as failures already were, so evidence that comes after the verdict meets nothing, on any placement.

None of the options below was built or measured. They were argued.

| question | chosen | not taken |
|---|---|---|
| Where does evidence live? | With the member's part. Only dropped packets and assertions, which any part may see, are joined with the records. | To tell all parts at a stop would add a stop of the cluster for each request. |
| An entry for everything, from the start? | Only faults that have come due have entries, and settled ones are dropped. The rest follows from the state at the end. | A driver may ask for faults without end, and a second list of starts could disagree with the first. |
| Stored episodes | Format 4 says which format an episode came from, and that is a waiver. | To make their faults optional would also waive what they always owed. |
| Guests' and callers' faults | Owed, and their lines now take `optional`. A repeated stop is waived, since a driver that draws its own faults repeats them. | To waive them all would leave a driver's typo in a port a pass. |
| A partition or a link with no traffic | Met once its members have started. | A cut that a quiet protocol never tries has still held. And members drop such packets by themselves, so evidence would cost the fast path. |
| The file's fault, kept from its request by a drawn one | `untried` | `incomplete` would make sound sweeps exit with 1. If it never acts, every branch is untried, and that is no pass. |
| A Compose run whose services all exit with 0 | It passes if they are [jobs](bugs/server-that-exits-at-once-passes.md): the exits are the verdict. | To owe a verdict member there too would refuse every set-up of one-shot tests. |

**Wrong guesses.** We first meant a `shutdown` to be met by the power-off. An older test showed, on reading, a sound client that ends on the server's last byte, before that.
We also made the file's `freeze` owed if a caller had killed its member, and so broke the manual's own Python example.
And we expected the older tests to be sound: over a dozen had passed with only the default duration, a member that never started or a fault that did nothing.

**Tests.** `an_episode_with_a_poisoned_obligation_never_passes` draws 300 episodes for each of five poisons against kernels that answer late. Each also runs with no poison, and at least ten of each must pass so, and ten be owed.

**Not measured:** the cost in time. A `crash` takes one more turn of its kernel, and a boot of a service one more stop.
