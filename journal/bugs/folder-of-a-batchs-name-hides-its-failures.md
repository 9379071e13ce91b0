# A folder of a batch's name hid the batch's failures

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** `failures` said "no failures" of a batch with ten.
- **Cause:** Any folder with a report won.
- **Fix:** The batch wins if it has all that the folder has, and the name is refused otherwise. `./NAME` is the folder. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `findings::a_folder_of_a_batchs_name_hides_none_of_its_failures_nor_the_batch_the_folders`.
- **Cost:** With a farm given, a bare folder name costs one request.
