# A temporary farm waited for ever for a file that it had only been lent

- **Found by:** A model, as it wrote a test of a full disk.
- **How it showed:** When an episode with an image failed to start on its host, `run` said that a file was missing from the object store, and waited.
- **Cause:** After such a failure a batch waits if one of its uploads has gone. A temporary farm reads those of 1 MiB or more from its caller's
  shelf, so its store never has them.
- **Fix:** A farm that shares its caller's files does not wait for them.
- **Test:** `images::a_disk_that_fills_while_an_images_folders_are_made_gives_no_verdict`.
- **Cost:** None.
