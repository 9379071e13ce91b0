# An archive of two platforms from an ARM machine was refused

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** "both.tar and both.tar differ on what it is", or "it is for linux/arm64".
- **Cause:** `manifest.json` names only the platform of the machine that saved the archive, and its entry was taken whatever that was.
- **Fix:** An entry for another platform gives way to one for `linux/amd64` in `index.json`.
- **Test:** `reproducers/mended/archive-of-two-platforms-from-an-arm-machine-is-refused.sh`, which builds the archive by hand. Docker was not run.
