# Results of another owner change a Compose batch

- **Found by:** A tester of the clients, a model.
- **How it shows:** The checkout belongs to user 1000, and root runs `lockstep run compose.yaml --batch n --junit r.xml` twice. The second says "another batch has the id n". So a CI job that is retried after exit code 3 can never pick its batch up. 9b1f49ad uploaded the results, and so differed too.
- **Cause:** `owners` in `compose/src/binds.rs` walks the whole folder, so the episode lists the owners of `out` and `r.xml`, which the upload leaves out.
- **Fix:** The upload finds the owners, in the walk by which it packs the folder. So `check --json` no longer shows them.
- **Test:** `compose::declared::results_of_another_owner_in_a_mounted_folder_do_not_change_a_batch`.
