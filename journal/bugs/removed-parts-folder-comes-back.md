# A removed part's folder could come back

**Found by** a run of CI at a load of about 150, and traced by a model.

**How it showed.** `a_paused_host_stops_its_clusters_time_and_is_fenced` waited in vain for the fenced agent to hold nothing, once.

**Cause.** By reading: an upload of a part's output made the part's folder if that was missing, on a thread of its own. A fenced agent removes its parts while they
try to hand in, so that thread could run after the removal. The failure was not reproduced, so another cause is not ruled out.

**Fix.** A missing folder is an empty archive.

**Test.** `the_output_of_a_removed_part_is_empty_and_leaves_no_folder`.

**Cost.** None.
