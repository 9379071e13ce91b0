# An edit of one folder's upload spoiled all others (narrowed)

- **Found by:** The tester of known issues, which was a model.
- **How it showed:** One changed byte kept every folder with that upload from replaying.
- **Cause:** Folders had hard links to the shelf.
- **Fix:** Each folder gets a reflink, or else a copy. Past 256 MiB of copies, a command's further folders share one read-only copy of that command's
  own. Those still spoil each other if the mode is overridden, so the reproducer stays open with that case.
- **Test:** `result_folders::folders_share_no_upload_until_the_copies_would_be_large`. The tests in `uploads.rs` compared the inodes of the folders'
  uploads to show that nothing is packed twice, and now compare those on the shelf.
- **Cost:** Without reflinks each command copies its uploads once, and up to 256 MiB more. So a further kubeadm run takes 813 MB again, where it took
  under 1 MB. Time was not measured.
- **Tried, and left:** A copy for every folder was argued and not built: 400 branches with 813 MB each would fill the disk, and so lose results.
  So were a budget that grows with the free room, which only moves the limit and takes gigabytes, and a second shared copy for replays to fall back
  on, which leaves the first one spoiled in every folder.
