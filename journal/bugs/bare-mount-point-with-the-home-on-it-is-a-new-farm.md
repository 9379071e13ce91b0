# A bare mount point was a new farm if the home was on it, or by another name

- **Found by:** A model that tried to break [the farm's identity](../farm-identity.md).
- **How it showed:** A controller accepted a batch on a bare mount point if its user's home was on the same disk, as a service's often is. So it did if `--data` was spelt with `..` or through a link.
- **Cause:** The only note was hidden with the store, or was filed under the other spelling.
- **Fix:** Unless `XDG_STATE_HOME` chooses a place, the note goes to `/var/tmp` as well as to the home. It is filed both as the folder was named and as where that leads. A note that cannot be read now says what to do.
- **Test:** `a_bare_mount_point_is_refused_though_the_home_is_on_the_same_disk` and `a_bare_mount_point_is_refused_by_any_name`.
- **Cost:** Up to four small files for each place. A script that reuses a path needs `XDG_STATE_HOME`, and a new `HOME` is not enough.
- **A second opinion:** `undo_upgrade` in `farm_objects.rs` now deletes the notes. That is fair: it makes up another id for the farm, which no release does to a store that has one.
