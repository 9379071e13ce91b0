# One team's stalled downloads could exhaust a controller's memory

- **Found by:** A model that put [2,000 stalled callers on each route](../stalled-callers-on-every-route.md).
- **How it showed:** 2,000 unread downloads of 8 MiB took 2.7 GiB.
- **Cause:** Each keeps up to 1.5 MiB in buffers, and only the limit on open files bounded their number.
- **Fix:** A streamed reply that may be long counts for 2 MiB, and a team gets half of what the others leave of the controller's memory. Past that it gets 503. Told of 1 GiB, a controller served 256 of those 2,000, peaked at 565 MiB, and gave another team its verdict.
- **Test:** `a_teams_stalled_downloads_get_only_a_share_of_a_controllers_memory`.
- **Cost:** A team's own stalled downloads can keep out its sound ones. Those who follow logs or verdicts are not counted, since a sound team may have thousands, so only open files still bound them.
- **Written, and dropped:** A fixed limit of 256 for a team. Each `collect` makes 32 at once, so nine sound ones would have been refused on any machine.
