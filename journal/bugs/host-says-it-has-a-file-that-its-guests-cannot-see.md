# A host said that it had a file that its guests could not see

- **Found by:** A tester, a model.
- **How it showed:** On one host a package had been unpacked under umask 077. Its runs failed, and it stayed open.
- **Cause:** An agent that is root looked with its own rights, and its guests run as nobody.
- **Fix:** It answers as its guests would see the path, and the run is void whatever it says. See [the rule](../void-runs.md).
- **Test:** [its reproducer](../../reproducers/mended/host-says-it-has-a-file-that-its-guests-cannot-see.sh), which needs root.
