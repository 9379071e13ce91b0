# Small slips of `cp`, faults in words, and fixtures

- **Found by:** The testers of clients, which were models.
- **How it showed:** `cp` dropped FIFOs and parts of seconds. `fault ID disk seed full` took the member for a key. A `setup` that raised left a cluster for each test. `Farm.local()` left its folder after SIGTERM.
- **Cause:** The archive had neither. Keys were looked for before members. Clean-up waited for the session, or for Python.
- **Fix:** The archive has both, the time as a PAX record. A word is a member if no key names one. A boot that is not ready is removed at once, and `up` removes a temporary farm's folder.
- **Test:** `copies::fifos_and_parts_of_seconds_come_out_too`, a unit test in `action.rs`, `test_shared_farms.py` and `test_commands.py`.
- **Not mended:** A `run` that is killed as it starts leaves an earlier JUnit file. To replace that is the first thing that `run` does, so only its caller can close the gap, by deleting it. The file was stale in 10 runs of 10 that were killed after 2 ms, and in none after 5 ms.
