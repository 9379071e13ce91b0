# `check --json` blamed the service for a name that is not UTF-8

- **Found by:** The tester of the clients, a model, by reading.
- **How it showed:** For an episode whose `files` are in a folder with such a name, it exited with 3 and named no file. Such a name of the episode file itself did no harm, and `run` takes both.
- **Cause:** The output has each file's path, and JSON cannot hold that one.
- **Fix:** It names the path, and exits with 2. With its bytes replaced the path would name another file.
- **Test:** `bad_input::an_episode_whose_path_has_no_json_is_refused_by_name`.
- **Cost:** None. Such an episode still has no JSON.
