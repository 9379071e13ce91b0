# An edit of one folder's upload spoiled all others (narrowed)

- **Found by:** The tester of known issues, which was a model.
- **How it showed:** One changed byte kept every folder with that upload from replaying.
- **Cause:** Folders had hard links to the shelf.
- **Fix:** Each folder gets a reflink, or else a copy. One command's copies take at most 256 MiB, and at most half of what the disk has free.
- **Second fix:** Its further folders share one read-only copy of that command's own. A replay that finds its upload altered or missing now takes an intact one,
  by its digest, from the shelf or a folder beside its own. Before, the shelf served only a temporary farm. That takes no room, and the reproducer passed on its 24 MB disk.
- **Left:** An upload that never got a second copy, since it came past 256 MiB of copies or half the disk's room, and that the shelf and the farm no longer have. The reproducer
  stays open with a disk of 7 MB, which has no room for two.
- **Test:** `folders_share_no_upload_until_the_copies_would_be_large` and `copies_of_uploads_leave_a_small_disk_room_for_all_results` in `result_folders.rs`. The tests in
  `uploads.rs` compared the inodes of the folders' uploads to show that nothing is packed twice, and now compare those on the shelf.
  The second fix has `mishaps::a_replay_takes_an_intact_upload_from_beside_its_folder`.
- **Cost:** Without reflinks each command copies its uploads once, and up to 256 MiB more. So a further kubeadm run takes 813 MB again, where it took
  under 1 MB. Time was not measured.
- **Tried, and undone:** Copying for as long as the disk has room [lost later results](copies-of-uploads-crowd-out-later-results.md).
- **Argued, and not built:** Leaving the upload out of the further folders would lose their replays for certain, where sharing loses them only after a forced
  edit. Turning copies back into links as the disk fills would change finished folders, and cannot keep ahead of a farm's writes.
  A second shared copy, from which a replay could mend the first, takes as much room again. On the 1,000 MiB disk that showed the loss of later results, that is 130 MiB more than there is.
  Any way to outlive an edit of the only copy needs another copy, so without reflinks this is a choice between two losses, and the one that needs a forced edit is the rarer.
- **A second opinion on the 7 MB disk,** by a model that did not write it: fair. The case of 24 MB is now an ordinary test, and the script shows only what is left.
