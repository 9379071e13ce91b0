# One team's image took the disk of another's cluster

- **Found by:** A tester, a model.
- **How it showed:** An image of under 2 MB unpacked to all but 10 MiB of an agent's disk. A live cluster there failed with "No space left on device".
- **Cause:** Snapshots and copies stopped short of the reserve, and unpacking did not.
- **Fix:** Images and uploads are read through `Sparing`, and the spool of an upload counts the reserve too. See [the design](../reserving-room.md).
- **Test:** `an_image_or_an_upload_leaves_running_clusters_their_room_on_a_disk`.
