# `compose.override.yaml` was left out

- **How it showed:** `docker compose build` merged the file, and `run` only printed a note, so it tested other services than were built.
- **Cause:** A named file was taken as Compose takes `-f`. But Lockstep always needs the name, and Compose's users seldom give it.
- **Fix:** A lone file with a usual name gets the first of the four override names, in the order that Docker Compose was seen to use. `--override` and a list in `compose` stand for several `-f`.
- **Test:** `the_usual_override_file_is_laid_over_unless_others_are_named`. `a_service_that_never_started_is_no_pass` no longer looks for the note.
