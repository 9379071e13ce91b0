# A restore kept a verdict without its output

- **Found by:** The tester of the operator's tools, a model. 82a61bc has it too.
- **How it showed:** The store and the objects were lost after one part had handed in its output, and before the verdict. After the restore the pass was confirmed, the hosts removed their copies, and `collect` exited with 3 for good.
- **Cause:** A leader trusted that a part which had ended under an earlier one had its output in the object store.
- **Fix:** It looks, and has the host hand in again what is missing. If the host cannot, a batch's episode runs again. A caller's cluster cannot, so it keeps its verdict, and its output is named as lost.
- **Test:** `output_that_a_backup_lacks_is_handed_in_again_or_its_episode_runs_again`. The tester's script passed too.
- **Cost:** One listing for each cluster that ends across a change of leader.
- **Limit:** A warp log that is missing comes again only with its part's output.
