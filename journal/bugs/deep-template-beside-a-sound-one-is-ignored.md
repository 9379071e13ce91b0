# A template one folder too deep is ignored beside a sound one

- **Found by:** The model that mended [a lone such template](template-one-folder-too-deep-passes.md). Another model showed it.
- **How it shows:** A driver in `v1/more/failing` would exit with 1. It is never run, and the run passes by the driver in `v1/sound`.
- **Cause:** A member looks deeper only if it has no file at the two right levels.
- **Why it stays:** That fix could not tell a misplaced template from a folder of sources. To look for drivers' names there was not tried.
- **Test:** `reproducers/open/deep-template-beside-a-sound-one-is-ignored.sh`, which is expected to fail.
