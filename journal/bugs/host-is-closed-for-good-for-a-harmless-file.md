# A host was closed for good for a harmless file

- **Found by:** A tester of closed hosts, a model.
- **How it showed:** A script only tried a file that one host of three lacked. That host was closed, and an episode with `spread = 3` then waited without end. At 0ff946fc it ran.
- **Cause:** Nothing tells a needed file from one that is only tried, and `drain --undo` holds only until the next run.
- **Fix:** The operator can name such files and folders with `controller --may-differ`. The host is still closed until then.
- **Test:** `sick_hosts.rs`.
