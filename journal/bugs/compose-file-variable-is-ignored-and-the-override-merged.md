# `COMPOSE_FILE` was ignored, and the usual override merged

- **Found by:** A tester, which was a model.
- **How it showed:** A project that chose its files in `.env` ran a mixture that Compose never runs, and passed.
- **Cause:** The override was chosen before any variable was read.
- **Fix:** It is chosen afterwards. `COMPOSE_FILE` is followed if it begins with the given file, and is otherwise
  refused for a file with a standard name. See [the design](../other-tools-input.md).
- **Test:** `compose_file_chooses_the_overrides_unless_they_are_named`.
