# Changes of leader spend the log's reserve on a disk with no free inodes

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it shows:** On etcd, with the objects on a tmpfs that has no inodes left, the ninth quick restart of the controller could not lead, and so no batch could be deleted.
- **Cause:** The reserve was 16 files. Each term takes one for its claim, which stays for good, and a short one takes another for an entry that no snapshot has yet replaced.
- **Not mended in format 4:** Claims fence leaders that may wake at any time, so none can go. Hard links between them would let a copy over one change all, and tmpfs counts links as inodes.
  Renaming an old claim takes its fence away too. Old claims could go if a leader looked for its own after each append, but a leader of an earlier build does not,
  and the stray entry would pass for another history. Those were reasoned through, and not built.
- **Narrowed:** The reserve also holds 256 empty files, or a quarter of the free inodes if that is less. They are spent last, and no fence changes. That only puts it off.
  With 200 inodes in all, a batch was deleted after 20 starts. The figure for 256 is reckoned at two inodes a term, and not measured.
- **Test:** `farm_objects::the_log_keeps_more_inodes_than_its_reserve_has_pieces`.
- **Cost:** Those inodes, and a listing of them after each snapshot. Not measured.
- **Script:** It took the spare files away first, to stay quick.

**Checked by a model that did not write the change:** the script is harsher than its forerunner, with the same disk, starts and demand, and no spares. At a6def2a0 it fails after 10 starts, and the forerunner passes.
So it shows what happens once the spares are gone, and not how long they last.

**Mended** by [the new log](../one-truth.md), in which a snapshot replaces claims too. `farm_objects::no_number_of_leaders_uses_up_the_inodes_that_a_full_disk_keeps_for_the_log` has the script's disk, no spares, and 40 kills for its 20 stops.
