# One team's stalled downloads filled an agent's disk

- **Found by:** A model that put [2,000 stalled callers on each route](../stalled-callers-on-every-route.md).
- **How it showed:** They asked for a member's file of 30 MiB on a disk of 1 GiB, and read nothing. Another team's episode that prints 100 MiB lost each attempt to a full disk.
- **Cause:** A copy for `cp`, `core` or `save` waits in a file for as long as its caller likes, and all but 64 MiB could go to those.
- **Fix:** A team whose unread copies take more than is still free gets 503 for the next, and commands ask again. Its first is never refused so.
- **Test:** `a_teams_unread_copies_leave_room_for_others`.
- **Left:** A copy's size is known only once it is made, so a refused one still costs its own cluster that time.
