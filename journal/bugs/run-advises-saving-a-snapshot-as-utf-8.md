# `run` advised saving a saved cluster as UTF-8

- **Found by:** A tester, which was a model.
- **How it showed:** `run` and `check` of a file from `save` said "it is not UTF-8", with the help "save it as UTF-8". That would ruin the file.
- **Mended:** Every command that loads an episode file says that it is a saved cluster, and names `start`.
- **Left:** One that is compressed, or comes through a pipe, still gets the old advice.
- **Test:** `saved_clusters::start_says_why_a_file_cannot_run_and_its_output_and_episode_can_still_be_read`.
