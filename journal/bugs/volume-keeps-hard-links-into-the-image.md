# A volume kept hard links into its image

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** A write to a private volume changed a file of the read-only root. A shared volume split the links within it.
- **Cause:** A volume is the image's folder loaded a second time, and there was one table of hard links. A shared one was then copied a name at a time.
- **Fix:** Each such copy has its own inode numbers, and its own table with just the names inside it. So nothing is copied for a private volume, as before. A shared volume's filling links what it has copied already.
- **Test:** `a_volume_keeps_just_the_hard_links_within_it`.
- **Cost:** One pass over the image's linked names for each volume, at the first boot. Not timed.
