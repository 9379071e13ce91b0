# Code that reads itself sees a replay's patch (open)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A program that took a checksum of its own text was called replayable, and its replay differed.
- **Cause:** A replay finds a place by a jump that it writes into readable code.
- **Fix:** None.
- **Test:** The reproducer stays open.
- **Tried, and left:** All were only argued. Execute-only pages need protection keys, which this host lacks. Single steps take 10 µs each, so a leg of
  4 ms would take minutes. Barring runs that are seen to read their code's mapping would also bar the JVM and OpenSSL, which keep constants there. A
  debug register would do, but guests' sandbox has no way to set one.
