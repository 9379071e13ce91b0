# A guard for what is kept of a shared volume

**Problem.** Thirteen places remembered to take a shared volume's lease, and `splice`, `mmap`, `FIONREAD` and the calls on extended attributes forgot.

| option | verdict |
|---|---|
| Take it in each accessor of an inode | Argued. Those run in page faults, under borrows and while another member's changes are mirrored, where nothing may wait. |
| Take it whenever a descriptor is looked up | Argued. `close`, `poll` and `fsync` would pay a round trip, and `splice` would lose it again while it waits for its pipe. |
| A descriptor holds its place as a `Guarded` | Built. `current` waits for the lease. The other way in is called `as_last_seen`, so a use without the lease says so. |

It is no proof. A walk still takes the lease by itself, and a place that is kept across a wait is stale again. So 600 drawn calls on one open file must answer across two members as in one.

Locks, waits, events and a file's runners and writers live beside the contents, and each needed its own message. `F_SETLEASE` has none, and is refused there.
