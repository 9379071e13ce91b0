# Results that were moved lost their only upload

- **Found by:** A model that tried to break [the spares of uploads](editing-one-result-spoils-the-others.md), which brought it.
- **How it showed:** With 4 MB of upload on a disk of 7 MB, a folder that was copied elsewhere did not replay. After the folders had been moved to `out/kept`, the next run in `out` deleted the spare, which was the only copy.
- **Cause:** Such folders only named the spare, and a command deletes those that no folder beside them names.
- **Fix:** Each of them has a hard link to the spare in a `.lockstep-uploads` of its own, which takes no room.
- **Test:** `small_disks::a_result_stands_alone_however_little_room_there_is`.
- **Cost:** With room for one copy, folders cannot both stand alone and be out of each other's reach. An edit of a folder's `.tar` still spoils no other, but overwriting that hidden, read-only, compressed file does. Moving a folder is the far more common.
- **Second fix:** Folders that shared a plain copy, and were moved away together, still left its spare behind, so a forced edit of one spoilt all. Every folder that shares a copy now has the link.
  That takes no room, but adds the spare's size to a copy of such a folder. The test is `an_edit_of_one_result_spoils_none_that_were_moved_with_it`.
- **A second opinion** on `folders_share_no_upload_until_the_copies_would_be_large`: as strict as before. It still asks for exact counts of links, which follow from the bound of 256 MiB with the spare counted, and it now also edits the shared copy.
