# A removed subfolder of a private mount is not made again

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service emptied `./data`, and after a `restart` could not mount `./data/logs`. 9b1f49ad does the same. Docker was not run.
- **Cause:** A private volume's parts are made only with a new disk.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.
