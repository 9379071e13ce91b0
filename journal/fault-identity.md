# Faults that have an id

**Problem.** Testers, who are models, showed 26 bugs of 38a5cfa4 with two causes. [An aimed fault](aimed-faults.md) was an action that wrapped the real one, so sweeps, tallies and edits did not look inside it, and five places matched an end with its fault by their words, each by its own rule. And a fault was treated as an instant, though a role's command, an action, a shutdown and an `undo` all take time.

**Design.**

- `Fault` has `aim` beside `action`, and `run` and `pods` are actions like any other. `Action::member` gives none for a member that is yet to be chosen, so code that forgets the aim sees a fault with no known member.
- A fault with an end of its own has an id. Its end has the same, and so has each stop and condition that it puts in force. The end is carried out only where that id is in force. This replaced the notes that told a later recovery action to do nothing, and it holds for plain faults too.
- A hunt has one stage, which one function changes. Waiters, test commands, histories and the timer of `lasting` read it.
- Faults of one time take turns. A plain fault becomes a hunt if it must wait.

**Options.** None but the chosen one was built.

| option | why not |
|---|---|
| An end says how long after its fault it comes, and there are no ids | Nothing could go stale in a search's edits. But two like faults of one time cannot be told apart. |
| The start carries its `lasting` | Shortening a fault would change its start, so a shrink or a search could follow a recording only up to there. |
| An id is a position in the list | Dropping a fault would change all later ones, with the same effect. |
| A random fault's `lasting` counts from the hit too | A sweep promises that its faults end within its window. |
| Hit a printed role at once, and give no pass if a line then changes the choice | A sound run would be `incomplete` by chance. |
| An aimed random fault clashes for as long as a written one is in force | One permanent `kill` would leave a sweep with `pick` nothing to draw, and such files work today. Only starts and ends keep apart, and the run passes over held members. |
| Index the ledger, so that 250,000 links are quick | The same links are refused in a file, so the aimed fault is refused too. |

**What still goes by words.** A `restart`, a `heal` or a `remove = true` that a user writes names no fault. It ends what it finds in force, and `Span::pair` and the notes in `yielding.rs` still match it by what it would undo. Stored episodes have no ids, so their ends take that way too.

**Wildcard arms.** The matches that say what a fault does to a member, what is a condition, what is graceful and what a sweep tallies name every kind. About two dozen others ask about one or two kinds, and keep a wildcard arm. None of them can hide an aimed fault any more.

**Wrong guesses.**

- Waiting one reach for a printed role looked harmless. But `kill = "leader"` from 10 s to 20 s then overlaps a fault of that member at 20 s, so faults must also wait for a late end.
- Unmet needs were first recorded under the aimed fault's line alone. Shards join the needs for a packet by their words, so two links that each had met a packet on another host came out as unmet.
- Blaming a random stop whenever another fault found its member down made a driver's own `kill` untried.

**Judges.** `aimed_faults_do_what_their_choices_do_as_plain_faults` draws 600 plans with repeated aimed faults, slow roles, quiet periods and sweeps. It runs each in the world alone, writes its choices out as a file of plain faults, and requires the same timeline. If no aimed fault missed, it also requires the same idle faults and outcome. In `what_a_guest_sees_of_every_member_is_what_the_report_says`, a guest probes three members five times a second through drawn kills, freezes, actions and reboots.

**Costs.**

- Episodes have format 6. A plain fault with no id is stored as before.
- A printed role is hit up to 10 ms later. Where each fault begins as the last one ends, the delays of slow roles add up.
- Every command's exit is now a stop of the cluster, also in episodes with no services.
- An `undo` that hangs keeps a test template waiting until the limit.
- Episodes share a base run only if the faults before the fork have the same ids, which count the tables with a `lasting`.
- An aimed `link` of more than 10,000 links is refused.
