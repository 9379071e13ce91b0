# Which faults are in force

**Problem.** The agent kept one value for each thing that a fault sets, and a later fault wrote over it. So [a second partition ended the first](bugs/second-partition-ends-the-first-silently.md),
and [a drawn fault erased the file's own latency](bugs/sweep-undoing-erases-standing-latency.md), while the report listed both. No code knew that one fault had ended another.

| option | why not |
|---|---|
| Work out each undoing as the fault is drawn: set the link back to the file's value | It cannot know what a guest has set. A shrink that drops or moves the file's fault leaves an undoing that sets it again. A standing partition needs several actions to restore. |
| A stack for each target, and an action that pops | The file's 40 ms are still gone *during* a drawn jitter. A driver that sets a link a million times grows the stack. |
| `for = "30s"` on a fault | Shrinks and retries move a fault and its undoing apart, and a caller cannot end one early. |
| Refuse sweeps over standing conditions | Zones with latency between them are the usual case. |

These were weighed on paper, and none was built.

**Choice.** As with `tc`, a condition can be added and removed. Both actions mean the same wherever they are moved, so searches, shrinks, retries and written files need no
knowledge of what lies beneath. `InForce` in the episode crate is the one account of it. The agent sets links, disks and CPUs to its totals and gives notices from
what it says has ended. The reader of files refuses a fault that would last no time by it, and a sweep asks it whether a draw would disturb the file's own stops.

A sweep draws plain faults where nothing else can set that kind: the file has none, and guests may not ask. So those seeds draw what they drew, with a `heal` that reads well.
Stops have no `add`, since a member is off or on, so a draw that meets one of the file's is made anew.

**One module for each kind.** A kind's type, table, checks, writing, drawing and undoing were spread over seven files of the crate. They are now in `fault/KIND.rs`, behind the trait `Kind`.
The variants of `Action` hold those types, which serde writes as it wrote their fields, so stored episodes are unchanged. Elsewhere a kind has an arm in `fault/mod.rs` and in `sweep.rs`,
its key in `file/`, and its effect in the agent.

**Cost.** Three more keys and two more variants. The third key, `replace`, keeps [the meaning of stored episodes](bugs/stored-partitions-add-up-after-an-upgrade.md).
