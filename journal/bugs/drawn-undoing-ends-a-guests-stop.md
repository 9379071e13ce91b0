# The undoing of a drawn stop ended a guest's own

**Found by** the model that made [drawn faults leave the file's own](sweep-undoing-erases-standing-latency.md), and shown by another. A driver killed a member for 28 s. A drawn `kill` of it
did nothing, and the drawn `restart` then booted it, with a notice. So did `thaw` and `relaunch`.

**Cause.** A draw avoids the file's stops, but cannot know a guest's.

**Fix.** The agent keeps the planned stops apart from those that were asked for. An optional undoing of a planned stop does nothing while the same stop is asked for, whichever came first.

| not taken | why |
|---|---|
| Every optional `restart` spares a guest's `kill` | A file may rightly restart whomever its driver has killed. |
| Mark each fault as drawn | Stored sweeps would have no mark, and would no longer equal their files. |

**Test.** `faults_in_force::the_undoing_of_a_drawn_stop_leaves_a_guests_stop`.

**Cost.** A drawn fault itself still acts on a stopped member: a `restart` alone boots it, and a `kill` ends its freeze. A guest's `restart` ends a drawn `kill`. Each gives a notice.
