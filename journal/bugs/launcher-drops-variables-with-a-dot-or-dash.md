# A launcher dropped variables with a dot or a dash

- **Found by:** A tester, a model, that tried to break 532ba5b9. No release had it.
- **How it showed:** A `python3` that was a link to another installation did not get `app.mode`.
- **Cause:** The launchers in `/lockstep/names` were scripts of dash, which passes on only the names that it can spell.
- **Fix:** They are scripts of Bash, where the machine has it.
- **Test:** [its reproducer](../../reproducers/mended/launcher-drops-variables-with-a-dot-or-dash.sh).
