# A removed subfolder of a private mount is not made again

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service emptied `./data`, and after a `restart` could not mount `./data/logs`. 9b1f49ad does the same. Docker was not run.
- **Cause:** A private volume's parts are made only with a new disk.
- **Fix:** None: it is open. d6520733 had each mount make its missing part, and was undone with its test. A tester that was a model showed a false pass in it: a removed `subpath`, or a source with `create_host_path: false`, was made again too, where by its manual Docker refuses the start. A mount would have to say whether its source may be made.
- **Test:** Its script, in `reproducers/open`.
