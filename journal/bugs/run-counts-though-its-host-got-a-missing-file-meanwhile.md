# A run counted though its host got a missing file only meanwhile

- **Found by:** A tester of closed hosts, a model.
- **How it showed:** It was found by reading. A run misses a program, its host gets that, and the run then ends. Its wrong verdict would stand with no notice.
- **Cause:** The host was asked for the file as the run ended, and said that it had it.
- **Fix:** The agent lists a path that has come since the run missed it, and the attempt is lost if most hosts have that. No host is closed.
- **Test:** `sick_hosts.rs`.
