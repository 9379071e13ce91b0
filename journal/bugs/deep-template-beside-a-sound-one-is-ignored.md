# A template one folder too deep is ignored beside a sound one

- **Found by:** The model that mended [a lone such template](template-one-folder-too-deep-passes.md). Another model showed it.
- **How it shows:** A driver in `v1/more/failing` would exit with 1. It is never run, and the run passes by the driver in `v1/sound`.
- **Cause:** A member looks deeper only if it has no file at the two right levels.
- **Fix:** A member looks through 1,000 deeper folders, the shallowest first, for programs that are named as test commands. The run owes each of those, and one that lies in `v1` itself.
  A source or a wrapped binary is told apart by a command of the same template with the same stem. Files that cannot be run, such as Python's caches, and `helper_` folders are passed over.
- **Rejected:** To run them. Antithesis would not, and nothing says which template they belong to.
- **Cost:** Up to 1,000 listings at a boot, at set-up and at the end. Not measured.
- **Test:** `compose::ledger::a_misplaced_command_is_owed_beside_a_sound_template_but_its_sources_are_not`.
