# An edit of one folder's upload spoiled all others (narrowed)

- **Found by:** The tester of known issues, which was a model.
- **How it showed:** One changed byte kept every folder with that upload from replaying.
- **Cause:** Folders had hard links to the shelf.
- **Fix:** Each folder gets a reflink, or else a copy. At first that held only for 256 MiB of copies, and now it holds while the disk has room. Copies leave
  8 GiB free, or half of what was free if that is less.
- **Left:** On a disk that cannot hold the copies, a command's further folders share one read-only copy of that command's own. Those still spoil each other
  if the mode is overridden, so the reproducer stays open with that case.
- **Test:** `folders_share_no_upload_while_the_disk_has_room` and `copies_of_uploads_leave_a_small_disk_room_for_all_results` in `result_folders.rs`. The tests in
  `uploads.rs` compared the inodes of the folders' uploads to show that nothing is packed twice, and now compare those on the shelf.
- **Cost:** Without reflinks, each folder takes the size of its uploads, and the time to copy them: 813 MB for each kubeadm branch, where a whole sweep
  took that once. Time was not measured.
- **Tried, and left:** These were argued and not built. Copying on until the disk is full would lose the later verdicts' results. Leaving the upload out of
  the further folders would lose their replays for certain, where sharing loses them only after a forced edit.
