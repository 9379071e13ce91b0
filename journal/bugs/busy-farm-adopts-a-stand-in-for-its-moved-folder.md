# A busy farm adopted a stand-in for its moved folder

**Found by** a tester of the controller, a model.

**How it showed.** The objects' folder was moved under load. The farm went on in a new one at the old path, and what it confirmed there was lost when the true one was put back.

**Cause.** A write checked for `v1/` and then let the library make every missing parent, so the farm's own write made the evidence that the folder was there.

**Fix.** Writes to a folder no longer go through the library. Once the store has a mark they make neither the folder nor its `v1/`, and each checks the folder again before it counts.
This also replaces the separate way of making log entries where there are no hard links.

**Test.** `a_write_that_is_under_way_makes_no_stand_in_for_a_folder_that_is_moved`.

**Cost.** One more `stat` for each write, and the pieces of a large object are written one after another. Not measured.

**Rejected.** Asking for `v1/mark` itself: the mark is written each second under load, and could make the stand-in just as well.
Giving the library a descriptor of the folder: one that is kept bars unmounting, and the library loops for ever in a folder that has been deleted (read, not run).
