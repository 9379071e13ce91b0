# A search that counted from set-up forgot its faults

**Found by** a tester of searches, a model.

**How it showed.** With no Compose services and no `duration`, a failure that needs a restart was reported as shrunk to no fault, and nine branches in ten as having had none.

**Cause.** A run that follows another goes out in cluster time, with `after_setup` cleared. That flag also switched the tracking of set-up on, so the run reported none, and the search took it to have ended before its faults. A replay of such an episode lost the tracking too, and with it the guests' `stop_faults` program.

**Fix.** `Episode::counting_from_boot` clears the flag, and keeps the tracking by a `setup_wait` that never ends.

**Test.** `setup_twins::a_search_shrinks_both_to_the_same_faults` and `a_replay_tracks_set_up_as_its_run_did`.

**Cost.** Such a result's episode shows `setup_wait = "3650d"`.

**What failed, or was rejected.** [Tracking set-up in every episode](../time-from-set-up.md).
