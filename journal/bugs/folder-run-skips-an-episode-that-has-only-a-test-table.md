# A folder's run skipped an episode that has only a `[test]` table

- **Found by:** A tester, which was a model.
- **How it showed:** `lockstep run FOLDER` exited with 0, though the file alone failed.
- **Cause:** A hand-written list of an episode's keys lacked `test`.
- **Fix:** The keys come from the schema. A `[test]` table counts unless it has none of that table's keys, as Bun's has
  not. See [the design](../other-tools-input.md).
- **Test:** `a_file_with_only_a_test_table_is_an_episode_unless_that_table_is_another_programs`.
