# `logs --follow` ended when the leader died

- **Fix:** The client opens the log again, and skips as many of each member's lines as it has given. The leader did so after a move, and the client at an `--until`; all three now share `GivenLines`.
- **Rejected:** Asking from the last time that was seen. Lines share times, and those of different hosts come in no order.
- **Cost:** The log so far is sent again. It gives up after ten breaks in a row with no new line and no quiet second, so a log that always fails ends.
- **Test:** `a_followed_log_has_each_line_once`.
