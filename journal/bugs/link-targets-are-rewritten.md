# A link's target was rewritten on its way into a member

- **Found by:** The tester of clients, which was a model.
- **How it showed:** `a//b/.` in `files` read as `a/b`.
- **Cause:** The tar crate rebuilds a short target from its parts.
- **Fix:** Targets are packed as they are, as `cp` does.
- **Test:** `result_folders::links_in_files_keep_their_targets`.
- **Cost:** An upload with such a link gets another digest.
