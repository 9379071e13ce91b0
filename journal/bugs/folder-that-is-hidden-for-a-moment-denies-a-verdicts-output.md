# A store's folder that was hidden for a moment denied a verdict's output

- **Found by:** The outside record, on crowded cores.
- **How it showed:** A mount hid the store from its only controller for 0.3 s, and three requests for verdicts' output got 404. An attempt was lost for an upload that seemed to be missing.
- **Cause:** A bare mount point lists as empty. The leader checks its store before it says 404, but that waits for a commit, and the folder can be back by then. This was read from the code and the record's times, and not isolated.
- **Fix:** An empty listing of a cluster's results, or a missing object, is followed at once by a check of the folder, and by another look.
- **Test:** `a_cluster_is_unknown_only_while_the_farms_folder_is_there`.
