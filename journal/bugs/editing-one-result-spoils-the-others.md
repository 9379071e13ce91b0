# An edit of one folder's upload spoiled all others

- **Found by:** The tester of known issues, which was a model.
- **How it showed:** One changed byte kept every folder with that upload from replaying.
- **Cause:** Folders had hard links to the shelf.
- **Fix:** Each folder gets a reflink, or else a copy. One command's copies take at most 256 MiB, and at most half of what the disk has free.
- **Second fix:** Its further folders share one read-only copy of that command's own. A replay that finds its upload altered or missing now takes an intact one,
  by its digest, from the shelf or a folder beside its own. Before, the shelf served only a temporary farm. That takes no room, and the reproducer passed on its 24 MB disk.
- **Left by that:** An upload that never got a second copy, since it came past 256 MiB of copies or half the disk's room, and that the shelf and the farm no longer have. The reproducer
  stayed open with a disk of 7 MB, which has no room for two.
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

## Another look, by a model that was new to it

The argument above holds only while the one copy belongs to a result. It also missed that a disk with plenty of room got no second copy of an upload over 256 MiB, as kubeadm's is.

- **Third fix:** Folders share a copy only once a spare lies beside them, in `.lockstep-uploads`, compressed and named by its digest. It belongs to no folder, so no edit of a result reaches it.
  If the disk has no room for both, the spare is the one that is kept: each folder gets a line of text that names it, and the command says so. A command deletes the spares that no folder names.
  The bound on copies now counts the spare's room, so the case of 130 MiB on 1,000 MiB takes no more than it did.
- **Test:** `small_disks::an_edit_of_one_result_spoils_no_other_however_little_room_there_is`, which overwrites the whole file. It uses random bytes too, since the script's zeroes compress to nothing and would prove little.
  `folders_share_no_upload_until_the_copies_would_be_large` now expects one own copy of 90 MiB and not two, and also edits the shared one.
- **Cost:** A batch of several episodes with an upload over 256 MiB compresses it once, and keeps that much more. Time was not measured. On a disk with no room for both, a folder replays only beside the spare, where it used to stand alone.
  Folders that are moved away together still share their copy, and have left its spare behind.
- **Argued, and not built:** Folders that always only name one copy would stop standing alone, and moving one out of `out` is far more common than a forced edit.
  Parity blocks would mend a changed byte in little room, but not a file that is overwritten. An immutable file needs root.
- **Since then:** Folders that only named the spare [lost it when they were moved](moved-results-lose-their-only-upload.md), so each now has a link to it.
