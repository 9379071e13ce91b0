# `logs` broke a long line and its characters

- **Found by:** The tester of clients, which was a model.
- **How it showed:** 90 kB of valid UTF-8 came as two lines, with replacement characters.
- **Cause:** Lines were cut at 65,536 bytes, and nothing marked a piece.
- **Fix:** A piece ends with its character, and has `continues` in the API. The commands and Python join pieces, up to 64 MiB.
- **Test:** `own_results::logs_give_a_long_line_as_it_was_printed`, a unit test in `output.rs`, and one in `test_commands.py`.
- **Cost:** None that was measured.
- **Rejected:** Longer pieces, which agents and the leader would hold for each member of each reader. **Left:** `--since`, or a step of `wait_for_log`, that falls inside such a line still parts it.
