# pytest ran other files for a linked episode

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A test passed where `run` failed.
- **Cause:** The mark's path was resolved through the file's own link.
- **Fix:** Only its folder is resolved.
- **Test:** `test_unseen_failures.py`, `test_a_linked_episode_has_the_files_beside_its_link`.
- **Cost:** None that was measured.
