# `wait_for_log` matched output from before the fault

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** A prompt from the boot was stamped after a restart at 60 s.
- **Cause:** A line with no newline was stamped with the last write of either stream, and later programs went on with it.
- **Fix:** A kill, a crash, a restart or a relaunch ends the member's lines, by an empty entry in the index. `since` goes by a line's own last write.
- **Test:** `test_an_old_prompt_does_not_end_a_wait` in `python/tests/test_client.py`. `output.rs` has a unit test.
- **Cost:** The index gains an entry that earlier readers skip.
- **Tried, and left:** Stamping such a line with its own time would have put the log out of order.
