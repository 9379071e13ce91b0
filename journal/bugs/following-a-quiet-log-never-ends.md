# `logs --follow --until` did not end on a quiet cluster

**Found by** the tester of the clients, a model, as a lead.

- **Cause:** It looked at the clock only after a line from that time on.
- **Fix:** It also asks for the clock once a second, and then reads what is left.
- **Test:** `loose_ends::following_a_log_up_to_a_time_ends_though_no_later_line_comes`.
- **Cost:** A status each second, which stops a spread cluster for a moment. Not measured.
