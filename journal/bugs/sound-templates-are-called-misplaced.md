# Sound templates were called misplaced

- **Found by:** A model that tested the fixes to verdicts.
- **How it showed:** A command that a template links to, a top folder `helper_lib` and a `first_steps.md` each made a run `incomplete`.
- **Cause:** [The new rule](deep-template-beside-a-sound-one-is-ignored.md) went by names alone there.
- **Fix:** It spares a file that a template has by any name, those folders, and what cannot be run.
- **Test:** `linked_commands_helpers_and_notes_are_not_misplaced`.
