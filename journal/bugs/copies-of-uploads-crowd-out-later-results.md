# Copies of uploads took the room that later results needed

- **Found by:** The reviewer of 74305cf, which was a model.
- **How it showed:** Twelve repeats with an upload of 130 MiB and 55 MiB of results each, on a disk of 1,000 MiB, saved eleven and ended with `No space left on device`.
  8d9fc9c saved all twelve.
- **Cause:** 74305cf copied until 8 GiB, or half of the free room, was left. Nothing bounds what later results or a farm on that disk need, and each further
  command halved the rest again.
- **Fix:** One command's copies take at most 256 MiB again. They still stop sooner on a nearly full disk.
- **Test:** `result_folders::folders_share_no_upload_until_the_copies_would_be_large`. It replaces 74305cf's `folders_share_no_upload_while_the_disk_has_room`, which
  demanded the unbounded copies. It checks both sides of the bound, that the shared copy is read-only, and that an edit of a folder's own copy spoils no other.
- **Cost:** [A forced edit](editing-one-result-spoils-the-others.md) of a shared copy again spoils other folders on a disk that has room.
- **Tried, and left:** Any share of the free room fails some run that a fixed bound lets through.
