# Python's `cp` to `/dev/stdout` dropped the file

- **Found by:** The tester of the clients, a model.
- **How it showed:** `cp` to `/dev/stdout` or `/dev/stderr` returned and printed nothing, and to `/dev/fd/N` it raised.
- **Cause:** The name went to a child, whose own output the client captured.
- **Fix:** If the name leads to one of the caller's descriptors, `cp` and `core` give the child that descriptor as its output.
  Naming it as `/proc/PID/fd/N` would not do: a file would be opened afresh, and the caller's next write would overwrite the copy.
- **Tests:** `python/tests/test_downloads.py`.
- **Cost:** None known.
