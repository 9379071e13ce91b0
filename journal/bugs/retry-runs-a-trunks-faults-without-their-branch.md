# `retry` ran a trunk's faults without their branch

- **Found by:** The tester of the latest fixes to the farm and to findings, a model.
- **How it showed:** The trunk killed a server, and a branch started it again. Once that branch had been renamed, `retry` said `still_fails` of a sound fix. It did so with no renaming if the file also had a sweep.
- **Cause:** b5587373 ran the file's own faults, and fell back on the trunk's alone when no branch had the name. And beside a sweep the client sent no branch at all.
- **Fix:** The client sends the written branches. If none has the name, those that have all the failure's faults take turns, each with the trunk's. The trunk's also run alone, unless the failure was a written branch's and the file has others and no sweep.
- **What was rejected:** To run nothing when no branch has the name. A time-out that was raised only past a shrunk fault would then pass for a fix, as the first test below shows.
- **What failed:** The trunk's faults at first never ran alone beside a written branch, though a sweep's branches have them so. A model that tested it got `fixed` for a time-out that was raised too little. The test is `evidence::a_trunks_faults_come_alone_too_where_a_sweep_or_a_search_has_them_so`.
- **Test:** `evidence::a_trunks_faults_come_with_the_branch_that_undoes_them_whatever_its_name` and `findings::a_sweep_keeps_no_written_branch_from_a_retry`.
- **Cost:** None.
